//! Gathers the evidence for the planner's test of slow members that heartbeats do not bring.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, join_all, select_ok, try_join, try_join_all, try_join4},
};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};
use treering_context::{Context, Lane, stopping, within};
use treering_core::Result;
use treering_map::{
    Map, MemberId,
    health::Probe,
    layout,
    message::Request,
    timers::{CALL_TIMEOUT, HEARTBEAT_EVERY, PING_TIMEOUT, WITNESS_WAIT},
};

use super::Coordinator;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// More than one packet, and too little for a busy link to matter.
const PROBE_BYTES: usize = 8 << 10;
/// A probe of writes is the quickest of so many, so that chance errors single nobody out.
const TRIES: usize = 2;

/// How long the store takes over a probe from this node.
pub async fn time_probe(cx: &Arc<Context>, probe: Probe) -> Duration {
    let tries = if probe == Probe::Listing { 1 } else { TRIES };
    let began = cx.now();
    match select_ok((0..tries).map(|_| try_once(cx, probe))).await {
        Ok(_) => cx.now().saturating_sub(began).min(probe.timeout()),
        Err(_) => probe.timeout(),
    }
}

/// A try goes on once another has won, so that it deletes what it has stored.
fn try_once(cx: &Arc<Context>, probe: Probe) -> BoxFuture<'static, Result<()>> {
    let node = cx.clone();
    let path = layout::probe(cx.random());
    let (sender, outcome) = oneshot::channel();
    cx.spawn(Lane::Control, async move {
        let body = Bytes::from(vec![0; PROBE_BYTES]).into();
        let requests = async {
            match probe {
                Probe::Latency => node.control.swap(&path, None, body).await.map(drop),
                Probe::Write => {
                    let map = layout::map();
                    try_join(node.data.swap(&path, None, body), node.control.get(&map))
                        .await
                        .map(drop)
                }
                Probe::Listing => node.data.list(&path).await.map(drop),
            }
        };
        let outcome = within(probe.timeout(), "a probe", requests).await.flatten();
        let has_stored = outcome.is_ok() && probe != Probe::Listing;
        let _ = sender.send(outcome);
        if has_stored {
            node.control.delete(vec![path]).await;
        }
    });
    outcome.map(|outcome| outcome.unwrap_or_else(|_| Err(stopping()))).boxed()
}

impl Coordinator {
    /// Ends with the term.
    pub(super) async fn keep_checking_health(self: Arc<Self>) {
        let probes = [Probe::Latency, Probe::Write, Probe::Listing];
        let probing = try_join_all(probes.map(|probe| self.keep_probing(probe)));
        let _ = try_join4(
            self.keep_judging(),
            self.keep_greeting(),
            self.keep_calling_the_awaited(),
            probing,
        )
        .await;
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
            sleep(LOOK_EVERY * 2).await;
        }
    }

    /// A database that no standby can take over need not wait out the lease of a process that has ended.
    async fn keep_calling_the_awaited(&self) -> Result<()> {
        let cx = &self.cx;
        loop {
            let map = cx.view.map();
            let (awaited, called_at) =
                self.with_roster(|roster, now| (roster.awaited(&map, now), now))?;
            let call = async |id: MemberId| {
                // Any other call also fails when its route changes, which is no refusal.
                let ping =
                    cx.exchange_directly::<()>(&map.members[&id].address, &Request::Ping, None);
                if let Ok(Err(_)) = timeout(WITNESS_WAIT, ping).await {
                    let _ = self.with_roster(|roster, _| roster.note_refusal(id, called_at));
                    self.news.notify_one();
                }
            };
            join_all(Vec::from_iter(awaited.into_iter().map(call))).await;
            sleep(LOOK_EVERY * 2).await;
        }
    }

    async fn keep_probing(&self, probe: Probe) -> Result<()> {
        let cx = &self.cx;
        let request = Request::Probe(probe);
        let ask = async |(id, address): (MemberId, String)| {
            Some((id, cx.call(&address, &request, probe.timeout() + PING_TIMEOUT).await.ok()?))
        };
        loop {
            let map = cx.view.map();
            let due = self.with_roster(|roster, now| roster.due_for(probe, &map, now))?;
            if !due.is_empty() {
                let delays = join_all(Vec::from_iter(due.into_iter().map(&ask))).await;
                let delays = Vec::from_iter(delays.into_iter().flatten());
                self.with_roster(|roster, now| roster.hear_probes(probe, &delays, now))?;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
