//! Tells the RPC client which peers are in other zones, since bytes to those are billed.

use std::sync::Arc;

use treering_map::Member;
use treering_node::Node;
use treering_rpc::Client;

pub async fn keep_naming_other_zones(node: Node, peers: Arc<Client>, this_zone: String) {
    let cx = node.context();
    let mut map = node.map();
    let is_afar = |member: &&Member| member.zone.as_ref().is_some_and(|zone| *zone != this_zone);
    loop {
        peers.set_in_other_zones(
            map.members.values().filter(is_afar).map(|far| far.address.clone()),
        );
        map = cx.view.until(|newer| newer.generation > map.generation).await;
    }
}
