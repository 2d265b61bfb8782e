//! Reading a database whose owner does not answer, if none of its unflushed records is wanted.
//!
//! Every acknowledged record is in a file or a stored slot, and the slots' footers give their
//! times. So the bucket alone can show that the files are enough, whoever owns them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, try_join_all},
};
use parking_lot::Mutex;
use tokio::time::sleep;
use treering_core::{DatabaseId, Error, Result, Signal, TimeRange};

use crate::{
    Lane,
    context::Context,
    database::manifest::{LogEntry, Manifest, Stored},
    protocol::message::Target,
    wal::Scanner,
};

/// A live owner answers well within this.
const SILENCE: Duration = Duration::from_millis(300);
/// The queries that come within this share one look at the bucket.
const GATHER_FOR: Duration = Duration::from_millis(100);
/// Records this recent are nearly sure to be unflushed, so looking would only cost requests.
const RECENT: Duration = Duration::from_secs(30);

/// A manifest, and by signal the times of the records that its files lack.
type Look = Result<(Arc<Manifest>, Arc<[Vec<TimeRange>; 3]>)>;

/// The looks that have yet to begin, and so will see all that has been acknowledged by now.
#[derive(Clone, Default)]
pub(super) struct Looks(Arc<Mutex<BTreeMap<DatabaseId, Shared<BoxFuture<'static, Look>>>>>);

impl Looks {
    /// After a while, a manifest whose files have all the `wanted` records, if there is one.
    pub async fn manifest_with(
        &self,
        cx: &Arc<Context>,
        id: DatabaseId,
        (signal, time): (Signal, TimeRange),
    ) -> Option<Arc<Manifest>> {
        let map = cx.view.map();
        let time = time.intersect(map.database(id)?.bounds.time);
        if time.end.plus_nanos(RECENT.as_nanos() as i64) > map.time {
            return None;
        }
        sleep(SILENCE).await;
        let start = || {
            let (looks, looker) = (self.clone(), cx.clone());
            let look = cx.run(Lane::Takeover, async move {
                sleep(GATHER_FOR).await;
                let _keeps_it_running = looks.0.lock().remove(&id);
                look(&looker, id).await
            });
            look.boxed().shared()
        };
        let look = self.0.lock().entry(id).or_insert_with(start).clone();
        let (manifest, unflushed) = look.await.ok()?;
        unflushed[signal as usize].iter().all(|own| !own.overlaps(time)).then_some(manifest)
    }
}

async fn look(cx: &Context, database: DatabaseId) -> Look {
    let Stored { manifest, damage, .. } = Stored::load(&cx.data, database).await?;
    let scan = async |&LogEntry { token, source }| {
        let from = manifest.first_needed(token).into_iter().min().unwrap_or_default();
        Scanner::new(cx.data.clone(), source, Target { database, token }, from).read_on().await
    };
    let slots = try_join_all(manifest.logs.iter().map(scan)).await?.concat();
    // No slot that it needs can have been trimmed while it stood.
    let later = Stored::load(&cx.data, database).await?.manifest;
    let stood =
        manifest.tables.iter().zip(&later.tables).all(|(a, b)| a.replay_from == b.replay_from);
    if !stood || damage.is_some() || manifest.version == 0 {
        return Err(Error::Stale("the manifest has changed".into()));
    }
    let unflushed = Signal::ALL.map(|signal| {
        let first = |token| manifest.first_needed(token)[signal as usize];
        let needed = slots.iter().filter(|slot| slot.number >= first(slot.owner.token));
        needed.filter_map(|slot| Some(slot.extent(signal)?.0)).collect()
    });
    Ok((manifest, Arc::new(unflushed)))
}
