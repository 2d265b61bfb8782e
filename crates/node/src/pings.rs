//! Each member pings the next few on the map, so that every one is watched from several sides.

use std::{sync::Arc, time::Duration};

use futures::future::{join, join_all};
use parking_lot::Mutex;
use treering_context::Context;
use treering_map::{Cordon, Member, MemberId};

const PING_EVERY: Duration = Duration::from_secs(1);
const WATCHED: usize = 3;

/// The outcome of the last round.
#[derive(Default)]
pub(crate) struct Pings {
    pub answered: Vec<(MemberId, bool)>,
    /// The node is cordoned as unreachable, and yet a call to its own address got through.
    pub answers_itself: bool,
}

pub(crate) async fn keep_pinging(cx: Arc<Context>, pings: Arc<Mutex<Pings>>) {
    loop {
        let began = cx.now();
        let map = cx.view.map();
        let ring = map.members.range(cx.id..).chain(map.members.range(..cx.id));
        let others = ring.filter(|(_, member)| member.address != cx.config.address).take(WATCHED);
        let ping =
            async |(&id, member): (&MemberId, &Member)| (id, cx.reaches(&member.address).await);
        let direct = others.filter(|(_, member)| cx.links.is_direct(&member.address));
        let all = join_all(Vec::from_iter(direct.map(ping)));
        let cordon = map.members.get(&cx.id).and_then(|member| member.cordon);
        let reaches_itself =
            async { cordon == Some(Cordon::Unreachable) && cx.reaches(&cx.config.address).await };
        let (answered, answers_itself) = join(all, reaches_itself).await;
        *pings.lock() = Pings { answered, answers_itself };
        cx.sleep_until(began + PING_EVERY).await;
    }
}
