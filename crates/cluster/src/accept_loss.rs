//! An operator's decision to go on without an object that is missing or damaged.

use std::{collections::BTreeSet, time::Duration};

use futures::future::try_join_all;
use object_store::path::Path;
use tokio::time::timeout;
use treering_core::{DatabaseId, Error, Result};

use crate::{
    Map, Token,
    context::{Context, within},
    database::manifest::{Manifest, Stored},
    layout,
    membership::Membership,
    protocol::{message::Request, timers::CALL_TIMEOUT},
    store::Swap,
};

/// A database may have to be woken and opened, and a file to be read whole.
const DEADLINE: Duration = Duration::from_secs(60);

/// Returns a line for each table that has lost records.
pub(crate) async fn accept_loss(
    cx: &Context,
    membership: &Membership,
    object: &str,
) -> Result<Vec<String>> {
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
            losses.extend(start_over(cx, &map, id, &object).await?);
            while map.holding(id).is_some_and(|holding| holding.owner().is_none()) {
                membership.ask_to_wake(id);
                let _ =
                    timeout(CALL_TIMEOUT, cx.view.until(|newer| newer.generation > map.generation))
                        .await;
                map = cx.view.map();
            }
        }
        if losses.is_empty() {
            let concerned = map.databases().filter(|own| database.is_none_or(|id| id == own.id));
            let owners: BTreeSet<_> =
                concerned.filter_map(|own| map.address(own.holding.owner()?)).collect();
            let request =
                Request::AcceptLoss { generation: map.generation, object: object.to_string() };
            let ask = |owner| cx.call::<Vec<String>>(owner, &request, DEADLINE);
            losses = try_join_all(owners.into_iter().map(ask)).await?.concat();
        }
        if losses.is_empty() {
            return Err(Error::Invalid(format!("no database is waiting for object {object}")));
        }
        Ok(losses)
    };
    within(DEADLINE, "the databases' owners", accept).await?
}

/// Empties a database whose manifest is the lost object, if even the spare cannot stand in for it.
async fn start_over(
    cx: &Context,
    map: &Map,
    id: DatabaseId,
    object: &Path,
) -> Result<Option<String>> {
    let least_version = match map.holding(id) {
        Some(crate::Holding::Dormant(dormant)) => dormant.manifest_version,
        _ => map.woken_from(id).max(1),
    };
    let lost = match Stored::at_least(&cx.data, id, least_version).await {
        Ok(_) => return Ok(None),
        Err(error) if *object != layout::manifest(id) => return Err(error),
        Err(lost @ (Error::Corrupt(_) | Error::Stale(_))) => lost,
        Err(error) => return Err(error),
    };
    let mut empty = Manifest {
        version: Manifest::first_version(Token(map.generation + 1)),
        ..Manifest::default()
    };
    empty
        .tables
        .iter_mut()
        .for_each(|table| table.changes.mark(map.generation, treering_core::TimeRange::ALL));
    empty.tables.iter_mut().for_each(|table| table.version = empty.version);
    let found = cx.data.get(object).await?.map(|found| found.version);
    match cx.data.swap(object, found.as_ref(), empty.encode().into()).await? {
        Swap::Done(_) => Ok(Some(format!("every record of database {id}"))),
        Swap::Lost(_) => Err(Error::Unavailable(format!("{lost}, but has just been written"))),
    }
}
