//! An operator's commands, which any node passes on to the coordinator.

use std::{sync::Arc, time::Duration};

use tokio::time::timeout;
use treering_core::{Error, Result};

use super::Node;
use crate::{
    Map, Scaling, SettingsChange,
    context::within,
    protocol::{
        message::{Request, ScaleRequest},
        settings::check_ranges,
        timers::CALL_TIMEOUT,
        view::nanos,
    },
};

const COMMAND_DEADLINE: Duration = Duration::from_secs(20);
const FLOOR_SLACK: Duration = Duration::from_secs(300);

impl Node {
    /// Returns the first map that holds the change. If fixed, its last epoch is the one asked for.
    pub async fn scale(&self, scaling: Scaling) -> Result<Arc<Map>> {
        if let Scaling::Fixed(ranges) = scaling {
            check_ranges(ranges)?;
        }
        let cx = &self.0.cx;
        let scale = async {
            cx.view.refreshed().await;
            let after_epoch = cx.view.find(|seen| Some(seen.map.epochs.last()?.id)).await;
            let is_done = |map: &Map| {
                let is_new = map.epochs.last().is_some_and(|last| last.id > after_epoch);
                map.scaling == scaling && (scaling == Scaling::Automatic || is_new)
            };
            self.command(&Request::Scale(ScaleRequest { scaling, after_epoch }), is_done).await
        };
        within(COMMAND_DEADLINE, "the coordinator", scale).await?
    }

    /// Changes the cluster's settings, and returns the first map that holds the change.
    pub async fn configure(&self, change: SettingsChange) -> Result<Arc<Map>> {
        let configure = async {
            let before = self.0.cx.view.refreshed().await;
            // The floor follows the slowest of the clocks, which may be a little behind.
            let floor = change.delete_before.map(|time| time.plus_nanos(-nanos(FLOOR_SLACK)));
            let is_done = |map: &Map| {
                let due = map.time.plus_nanos(-nanos(map.retention + FLOOR_SLACK));
                map.generation > before.generation
                    && map.has_settings(&change.settings)
                    && floor.is_none_or(|floor| map.floor >= floor.min(due))
            };
            self.command(&Request::Configure(change), is_done).await
        };
        let awaited = "the coordinator, and for most nodes' clocks to agree with the store's";
        within(COMMAND_DEADLINE, awaited, configure).await?
    }

    /// Sends a request to whichever node coordinates, until the map shows that it `is_done`.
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
                return Ok(map);
            }
        }
    }
}
