//! Gathers the evidence for the planner's test of slow members that heartbeats do not bring.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{join_all, try_join, try_join4};
use tokio::time::{sleep, timeout};
use treering_context::{Context, Lane};
use treering_core::Result;
use treering_map::{
    Map, MemberId,
    health::Probe,
    layout,
    message::Request,
    timers::{CALL_TIMEOUT, HEARTBEAT_EVERY, PING_TIMEOUT},
};

use super::Coordinator;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// After a round that leaves no member's case open.
const PROBE_EVERY: Duration = Duration::from_secs(2);
/// More than one packet, and too little for a busy link to matter.
const PROBE_BYTES: usize = 8 << 10;
/// A probe of writes is the quickest of so many, so that chance errors single nobody out.
const TRIES: usize = 2;

/// How long the store takes over a probe from this node.
pub async fn time_probe(cx: &Arc<Context>, probe: Probe) -> Duration {
    let tries = if probe == Probe::Write { TRIES } else { 1 };
    let times = join_all(Vec::from_iter((0..tries).map(|_| time_once(cx, probe)))).await;
    times.into_iter().min().unwrap_or_default()
}

async fn time_once(cx: &Arc<Context>, probe: Probe) -> Duration {
    let task_cx = cx.clone();
    let path = layout::probe(cx.random());
    let began = cx.now();
    // A cordoned node has no load to blame, so it must also show that its writes get a core.
    let is_cordoned =
        cx.view.map().members.get(&cx.id).is_some_and(|member| member.cordon.is_some());
    let requests = cx.run(if is_cordoned { Lane::Ingest } else { Lane::Control }, async move {
        if probe == Probe::Listing {
            return task_cx.data.list(&path).await.map(drop);
        }
        let body = Bytes::from(vec![0; PROBE_BYTES]).into();
        try_join(task_cx.data.swap(&path, None, body), task_cx.control.get(&layout::map())).await?;
        let bucket = task_cx.control.clone();
        task_cx.spawn(Lane::Control, async move { _ = bucket.delete(vec![path]).await });
        Ok(())
    });
    match timeout(probe.timeout(), requests).await {
        Ok(Ok(())) => cx.now().saturating_sub(began).min(probe.timeout()),
        _ => probe.timeout(),
    }
}

impl Coordinator {
    /// Ends with the term.
    pub(super) async fn keep_checking_health(self: Arc<Self>) {
        let [writes, listings] =
            [Probe::Write, Probe::Listing].map(|probe| self.keep_probing(probe));
        let _ = try_join4(self.keep_judging(), self.keep_greeting(), writes, listings).await;
    }

    async fn keep_judging(&self) -> Result<()> {
        let cx = &self.cx;
        loop {
            let map = cx.view.map();
            for owner in self.with_roster(|roster, now| roster.judge(&map, cx.id, now))? {
                self.news.notify_one();
                self.tell_standbys(&map, owner);
            }
            cx.sleep_until(cx.now() + HEARTBEAT_EVERY).await;
        }
    }

    /// Has them take over from a cordoned owner at once, since the next map may be a second away.
    fn tell_standbys(&self, map: &Map, owner: MemberId) {
        let owned = map.awake().filter(|database| database.holding.owner() == Some(owner));
        let standbys = owned.filter_map(|database| map.address(database.holding.standby()?.member));
        for address in BTreeSet::from_iter(standbys.map(String::from)) {
            let cx = self.cx.clone();
            self.cx.spawn(Lane::Control, async move {
                let _ = cx.call::<()>(&address, &Request::Promote { owner }, CALL_TIMEOUT).await;
            });
        }
    }

    /// A newcomer is given nothing until a call to it has got through.
    async fn keep_greeting(&self) -> Result<()> {
        loop {
            let newcomers = self.with_roster(|roster, _| {
                let unreached = roster.peers.iter().filter(|(_, peer)| !peer.is_reachable);
                Vec::from_iter(unreached.map(|(&id, peer)| (id, peer.last.member.address.clone())))
            })?;
            let greet = async |(id, address): (MemberId, String)| {
                if self.cx.reaches(&address).await {
                    let _ = self.with_roster(|roster, _| {
                        roster.peers.entry(id).and_modify(|peer| peer.is_reachable = true);
                    });
                }
            };
            join_all(Vec::from_iter(newcomers.into_iter().map(greet))).await;
            sleep(LOOK_EVERY).await;
        }
    }

    async fn keep_probing(&self, probe: Probe) -> Result<()> {
        let cx = &self.cx;
        let request = Request::Probe(probe);
        let ask = async |(id, address): (MemberId, String)| {
            Some((id, cx.call(&address, &request, probe.timeout() + PING_TIMEOUT).await.ok()?))
        };
        let mut next_at = Duration::ZERO;
        loop {
            while cx.now() < next_at {
                cx.sleep_until(next_at.min(cx.now() + LOOK_EVERY / 2)).await;
                if probe == Probe::Write
                    && self.with_roster(|roster, now| roster.is_probe_urgent(now))?
                {
                    break;
                }
            }
            let began = cx.now();
            let map = cx.view.map();
            let due = self.with_roster(|roster, now| roster.due_for(probe, &map, now))?;
            let mut pause = HEARTBEAT_EVERY;
            if !due.is_empty() {
                let delays = join_all(Vec::from_iter(due.into_iter().map(&ask))).await;
                let delays = Vec::from_iter(delays.into_iter().flatten());
                if !self.with_roster(|roster, now| roster.hear_probes(probe, &delays, now))? {
                    pause = PROBE_EVERY;
                }
            }
            next_at = began + pause;
        }
    }
}
