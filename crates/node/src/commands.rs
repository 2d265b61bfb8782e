//! An operator's commands, which any node passes on to the coordinator.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use treering_context::{Context, backup, within};
use treering_core::{Error, Result, nanos};
use treering_map::{
    Map, Scaling, SettingsChange, check_ranges,
    message::{Request, ScaleRequest},
    timers::{CALL_TIMEOUT, KNOWN_AFTER},
};

use super::Node;

const COMMAND_DEADLINE: Duration = Duration::from_secs(20);
const AWAITED: &str = "the change, which needs a coordinator, a backup map, expired epochs' logs \
                       sealed, clocks that agree with the store's, and no other command \
                       meanwhile: see `treering status`";
const FLOOR_SLACK: Duration = Duration::from_secs(300);

/// Logs the flags of this node that are not in force, whenever those change.
pub(crate) async fn keep_warning_of_ignored_flags(cx: Arc<Context>) {
    let in_force = cx.view.map().key_scheme;
    if let Some(wanted) = cx.config.key_scheme.filter(|&wanted| wanted != in_force) {
        tracing::warn!("this node's --keys {wanted} is ignored: the bucket is {in_force} for good");
    }
    let flags = cx.config.settings();
    let mut logged = Vec::new();
    loop {
        // The map that admits this node has taken in its flags.
        let has_admitted = |map: &Map| map.is_founded() && map.members.contains_key(&cx.id);
        let map = cx.view.until(|map| has_admitted(map) && flags.differences(map) != logged).await;
        logged = flags.differences(&map);
        for flag in &logged {
            tracing::warn!(
                "this node's {flag} is ignored: change the cluster with `treering settings`, or \
                 correct the flag"
            );
        }
    }
}

impl Node {
    /// Returns the first map that holds the change. If fixed, its last epoch is the one asked for.
    pub async fn scale(&self, scaling: Scaling) -> Result<Arc<Map>> {
        if let Scaling::Fixed(ranges) = scaling {
            check_ranges(ranges)?;
        }
        let cx = &self.0.cx;
        let scale = async {
            let before = cx.current_map().await?;
            let after_epoch = cx.view.find(|seen| Some(seen.map.epochs.last()?.id)).await;
            let is_done = |map: &Map| {
                let is_new = map.epochs.last().is_some_and(|last| last.id > after_epoch);
                map.scaling == scaling && (scaling == Scaling::Automatic || is_new)
            };
            let request =
                |given_on| Request::Scale(ScaleRequest { scaling, after_epoch, given_on });
            self.command(request, (&before, |map| map.scaling), is_done).await
        };
        within(COMMAND_DEADLINE, AWAITED, scale).await?
    }

    /// Changes the cluster's settings, on every node, and returns the first map that holds the change.
    pub async fn configure(&self, change: SettingsChange) -> Result<Arc<Map>> {
        let configure = async {
            let before = self.0.cx.current_map().await?;
            // The floor follows the slowest of the clocks, which may be a little behind.
            let floor = change.delete_before.map(|time| time.plus_nanos(-nanos(FLOOR_SLACK)));
            let is_done = |map: &Map| {
                let kept_from = map.time.plus_nanos(-nanos(map.retention));
                let due = kept_from.plus_nanos(-nanos(FLOOR_SLACK));
                map.generation > before.generation
                    && map.has_obeyed(&change)
                    && map.floor <= kept_from
                    && floor.is_none_or(|floor| map.floor >= floor.min(due))
            };
            let request = |given_on| Request::Configure(SettingsChange { given_on, ..change });
            let map = self.command(request, (&before, Map::settings), is_done).await?;
            // Until then a node may still take records by the old settings.
            sleep(KNOWN_AFTER).await;
            Ok(map)
        };
        within(COMMAND_DEADLINE, AWAITED, configure).await?
    }

    /// Sends a request to whichever node coordinates, until the map shows that it `is_done`.
    /// The change then also survives the loss of that map.
    ///
    /// A new coordinator drops a request from before any change to the map, since it cannot tell what
    /// that was. So this one names the last generation up to which its `subject` is seen to be as `before`.
    async fn command<T: PartialEq>(
        &self,
        request: impl Fn(Option<u64>) -> Request,
        (before, subject): (&Map, fn(&Map) -> T),
        is_done: impl Fn(&Map) -> bool,
    ) -> Result<Arc<Map>> {
        let cx = &self.0.cx;
        let given_on = Mutex::new(before.generation);
        let follow = |map: &Map| {
            let mut on = given_on.lock();
            if (map.generation == *on + 1 || map.changed <= *on) && subject(map) == subject(before)
            {
                *on = map.generation;
            }
            *on
        };
        let send = async {
            loop {
                let map = cx.view.map();
                let request = request(Some(follow(&map)));
                if let Some(address) = map.coordinator.and_then(|lease| map.address(lease.member))
                    && let Err(refusal @ Error::Invalid(_)) =
                        cx.call::<()>(address, &request, CALL_TIMEOUT).await
                {
                    return Err(refusal);
                }
                let done = cx.view.poll_until(|seen| is_done(&seen.map));
                if let Ok(map) = timeout(CALL_TIMEOUT, done).await {
                    return Ok(map);
                }
            }
        };
        let watch = cx.view.poll_until(|seen| {
            follow(&seen.map);
            false
        });
        let map = tokio::select! {
            biased;
            outcome = send => outcome?,
            _ = watch => unreachable!("no map ends the watch"),
        };
        backup::write(&cx.control, &map).await?;
        Ok(map)
    }
}
