//! An operator's commands, which any node passes on to the coordinator.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};
use treering_core::{Error, Result};

use super::Node;
use crate::{
    Map, Scaling, SettingsChange,
    context::within,
    protocol::{
        message::{Request, ScaleRequest},
        settings::check_ranges,
        spare,
        timers::{CALL_TIMEOUT, GRANT_WAIT},
        view::nanos,
    },
};

const COMMAND_DEADLINE: Duration = Duration::from_secs(20);
const AWAITED: &str = "the change, which needs a coordinator, a spare map, expired epochs' logs \
                       sealed, clocks that agree with the store's, and no other command \
                       meanwhile: see `treering status`";
const FLOOR_SLACK: Duration = Duration::from_secs(300);

impl Node {
    /// Returns the first map that holds the change. If fixed, its last epoch is the one asked for.
    pub async fn scale(&self, scaling: Scaling) -> Result<Arc<Map>> {
        if let Scaling::Fixed(ranges) = scaling {
            check_ranges(ranges)?;
        }
        let cx = &self.0.cx;
        let scale = async {
            let given_on = Some(cx.current_map().await?.generation);
            let after_epoch = cx.view.find(|seen| Some(seen.map.epochs.last()?.id)).await;
            let is_done = |map: &Map| {
                let is_new = map.epochs.last().is_some_and(|last| last.id > after_epoch);
                map.scaling == scaling && (scaling == Scaling::Automatic || is_new)
            };
            self.command(&Request::Scale(ScaleRequest { scaling, after_epoch, given_on }), is_done)
                .await
        };
        within(COMMAND_DEADLINE, AWAITED, scale).await?
    }

    /// Changes the cluster's settings, on every node, and returns the first map that holds the change.
    pub async fn configure(&self, change: SettingsChange) -> Result<Arc<Map>> {
        let configure = async {
            let before = self.0.cx.current_map().await?;
            let change = SettingsChange { given_on: Some(before.generation), ..change };
            // The floor follows the slowest of the clocks, which may be a little behind.
            let floor = change.delete_before.map(|time| time.plus_nanos(-nanos(FLOOR_SLACK)));
            let is_done = |map: &Map| {
                let kept_from = map.time.plus_nanos(-nanos(map.retention));
                let due = kept_from.plus_nanos(-nanos(FLOOR_SLACK));
                map.generation > before.generation
                    && map.has_settings(&change.settings)
                    && map.floor <= kept_from
                    && floor.is_none_or(|floor| map.floor >= floor.min(due))
            };
            let map = self.command(&Request::Configure(change), is_done).await?;
            // Until then a node may still take records by the old settings.
            sleep(GRANT_WAIT).await;
            Ok(map)
        };
        within(COMMAND_DEADLINE, AWAITED, configure).await?
    }

    /// Sends a request to whichever node coordinates, until the map shows that it `is_done`.
    /// The change then also survives the loss of that map.
    async fn command(&self, request: &Request, is_done: impl Fn(&Map) -> bool) -> Result<Arc<Map>> {
        let cx = &self.0.cx;
        loop {
            let map = cx.view.map();
            if let Some(address) = map.coordinator.and_then(|lease| map.address(lease.member))
                && let Err(refusal @ Error::Invalid(_)) =
                    cx.call::<()>(address, request, CALL_TIMEOUT).await
            {
                return Err(refusal);
            }
            let done = cx.view.poll_until(|seen| is_done(&seen.map));
            if let Ok(map) = timeout(CALL_TIMEOUT, done).await {
                spare::write(&cx.control, &map).await?;
                return Ok(map);
            }
        }
    }
}
