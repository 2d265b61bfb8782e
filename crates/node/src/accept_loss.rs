//! An operator's decision to go on without an object that is missing or damaged.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use object_store::path::Path;
use tokio::time::timeout;
use treering_context::{Context, within};
use treering_core::{DatabaseId, Error, Result, TimeRange};
use treering_database::{
    manifest::Stored,
    repair::{check_lost, gather_losses, is_base, noted_losses, replace_manifest},
    seal_abandoned_logs,
};
use treering_map::{Holding, Map, MemberId, layout, message::Request, timers::CALL_TIMEOUT};

use crate::{Node, reader::is_served};

/// A database may have to be woken and opened, and a file to be read whole.
const DEADLINE: Duration = Duration::from_secs(60);
/// For an owner to write a lost manifest anew.
const OWNER_WITHIN: Duration = Duration::from_secs(10);

/// Returns a line for each table that has lost records.
pub(crate) async fn accept_loss(node: &Node, object: &str) -> Result<Vec<String>> {
    let cx = &*node.0.cx;
    let membership = &node.0.membership;
    // Errors name an object by its path in the cluster's prefix, and stores by its whole key.
    let parts: Vec<_> = object.split('/').collect();
    let start = parts
        .iter()
        .rposition(|part| [layout::databases(), layout::writers()].contains(&(*part).into()));
    let object = Path::from(parts[start.unwrap_or(0)..].join("/"));
    let accept = async {
        let mut map = cx.view.refreshed().await;
        let database = layout::parse_database(&object).filter(|&id| map.database(id).is_some());
        let mut losses = Vec::new();
        if let Some(id) = database {
            if object == layout::manifest(id) {
                losses = give_up_manifest(node, id, &object).await?;
            } else if let Err(error) = Stored::load(&cx.data, id, map.least_version(id)).await {
                if !is_base(cx, id, &object).await? {
                    return Err(error);
                }
                losses = give_up_manifest(node, id, &object).await?;
            }
            while map.holding(id).is_some_and(|holding| holding.owner().is_none()) {
                membership.ask_to_wake(id);
                let _ =
                    timeout(CALL_TIMEOUT, cx.view.until(|newer| newer.generation > map.generation))
                        .await;
                map = cx.view.map();
            }
        }
        if losses.is_empty() {
            let concerned =
                map.databases().filter(|candidate| database.is_none_or(|id| id == candidate.id));
            let owners = concerned.filter_map(|candidate| candidate.holding.owner());
            losses = gather_losses(ask(cx, &map, owners.collect(), &object, DEADLINE).await)?;
        }
        if losses.is_empty() {
            return Err(Error::Invalid(format!("no database is waiting for object {object}")));
        }
        Ok(losses)
    };
    let outcome = within(DEADLINE, "the databases' owners", accept).await.flatten();
    // If the store fails this too, the next command tells.
    let noted = within(OWNER_WITHIN, "the store", noted_losses(&cx.data, &object)).await.flatten();
    with_noted(outcome, noted.unwrap_or_default())
}

/// Adds the losses that the outcome leaves out, since a command can fail after its commit.
fn with_noted(outcome: Result<Vec<String>>, mut noted: Vec<String>) -> Result<Vec<String>> {
    let said = outcome.as_ref().map_or_else(Error::to_string, |losses| losses.concat());
    noted.retain(|loss| !said.contains(loss));
    if noted.is_empty() {
        return outcome;
    }
    let noted = format!("already accepted as lost: {}", noted.join("; "));
    match outcome {
        Ok(losses) => Ok([losses, vec![noted]].concat()),
        Err(Error::Invalid(_)) => Err(Error::Invalid(format!("{said}; {noted}"))),
        Err(_) => Err(Error::Unavailable(format!("{said}; {noted}"))),
    }
}

async fn ask(
    cx: &Context,
    map: &Map,
    members: BTreeSet<MemberId>,
    object: &Path,
    limit: Duration,
) -> Vec<Result<Vec<String>>> {
    let request = Request::AcceptLoss { generation: map.generation, object: object.to_string() };
    let addresses = members.into_iter().filter_map(|member| map.address(member));
    join_all(addresses.map(|address| cx.call(address, &request, limit))).await
}

async fn give_up_manifest(node: &Node, id: DatabaseId, lost: &Path) -> Result<Vec<String>> {
    let cx = &*node.0.cx;
    let path = layout::manifest(id);
    let map = node.map();
    check_lost(cx, &map, id).await?;
    let owner = BTreeSet::from_iter(map.holding(id).and_then(Holding::owner));
    match ask(cx, &map, owner, &path, OWNER_WITHIN).await.pop() {
        Some(Ok(written_anew)) if !written_anew.is_empty() => return Ok(written_anew),
        Some(Ok(_)) => {
            let cure = "try again, after restarting that node";
            return Err(Error::Unavailable(format!(
                "database {id} has an owner that goes on: {cure}"
            )));
        }
        Some(Err(error)) if is_served(cx, id).await => {
            return Err(Error::Unavailable(format!(
                "the owner of database {id} has all its records, and has not yet written their list \
                 anew ({error}): try again, and do not restart it"
            )));
        }
        Some(Err(_)) | None => {}
    }
    // An older list of files may have erased records. No purge can end until it is in place.
    node.erase_again(map.database(id).map_or(TimeRange::ALL, |database| database.bounds.time))
        .await?;
    let losses = replace_manifest(cx, id, lost).await?;

    // Whoever opened the database before would acknowledge into a log that nothing lists.
    let mut map = cx.view.refreshed().await;
    let earlier = Vec::from_iter(map.holding(id).into_iter().flat_map(Holding::leases));
    let standing = |map: &Map| {
        let standing = earlier.iter().filter(|lease| map.grants(id, lease.token));
        BTreeSet::from_iter(standing.map(|lease| lease.member))
    };
    while !standing(&map).is_empty() {
        ask(cx, &map, standing(&map), &path, CALL_TIMEOUT).await;
        let _ = timeout(CALL_TIMEOUT, cx.view.until(|map| standing(map).is_empty())).await;
        map = cx.view.map();
    }
    seal_abandoned_logs(cx).await?;
    Ok(losses)
}
