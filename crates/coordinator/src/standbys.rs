//! Telling the writers that would get a suspect's databases to start reading them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use treering_context::Lane;
use treering_map::{Map, MemberId, message::Request, timers::CALL_TIMEOUT};
use treering_planner::Roster;

use super::Coordinator;

const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Coordinator {
    pub(super) async fn keep_warning_standbys(self: Arc<Self>) {
        loop {
            let map = self.cx.view.map();
            let _ = self.with_roster(|roster, now| {
                if let Some(suspects) = roster.take_suspects(&map, now) {
                    self.warn_standbys(&map, roster, &suspects);
                }
            });
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    pub(super) fn warn_standbys(
        &self,
        map: &Map,
        roster: &mut Roster,
        suspects: &BTreeSet<MemberId>,
    ) {
        let (cx, usual_load) = (&self.cx, self.cx.config.writer_bytes_per_second);
        for (database, address) in roster.choose_standbys(map, suspects, usual_load, cx.now()) {
            let (caller, request) = (cx.clone(), Request::StandBy(database));
            cx.spawn(Lane::Control, async move {
                let _ = caller.call::<()>(&address, &request, CALL_TIMEOUT).await;
            });
        }
    }
}
