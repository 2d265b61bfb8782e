//! The faults, and the moments at which they strike.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::history::Event;
use crate::network::{Callee, Cut, Direction};
use crate::workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Fault {
    Kill,
    KillAll,
    Pause,
    /// SIGTERM, then a start.
    Restart,
    RollingRestart,
    /// A restart with the clock 90 s ahead.
    ClockAhead,
    ClockBehind,
    /// From the other nodes and the store.
    CutOff,
    CutFromNodes,
    CutFromOneNode,
    /// The node's calls to others are lost, and theirs arrive.
    CannotCall,
    CannotBeCalled,
    /// The node's calls take effect, and the replies are lost.
    HearsNoReplies,
    CutFromStore,
    HearsNoStoreReplies,
    Throttling,
    StoreErrors,
    LostStoreReplies,
    LateWrites,
    Outage,
    /// A pause that the node's clocks do not show. It needs the `frozen` scenario's library.
    #[value(skip)]
    Freeze,
    /// A freeze of all nodes but one, as when they share a hypervisor.
    #[value(skip)]
    FreezeOthers,
    /// The node's PUTs fail or take seconds, and its GETs work.
    #[value(skip)]
    CannotPut,
    /// Every node's PUTs fail, and their GETs work.
    #[value(skip)]
    WriteOutage,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Moment {
    Any,
    Cutover,
    Handoff,
    Flush,
    WakeUp,
    Deletion,
    /// A node has been killed, and its standby is sealing its log.
    Takeover,
    /// A node has just woken from a pause of about its lease.
    FalseAlarm,
    /// An owner wakes from a pause just as its standby seals its log, so both are at work.
    Promotion,
}

#[derive(Clone, Copy, Debug)]
pub struct Strike {
    pub fault: Fault,
    pub moment: Moment,
    pub at_coordinator: bool,
    pub duration: Duration,
}

pub struct Nemesis {
    pub cluster: Arc<Cluster>,
    pub workload: Arc<Workload>,
    pub random: StdRng,
}

impl Nemesis {
    /// Waits for the moment, applies the fault, and undoes it.
    pub async fn strike(&mut self, strike: Strike) -> Result<()> {
        let cluster = self.cluster.clone();
        let busy = self.reach(strike).await;
        let coordinator = cluster.coordinator();
        let victim = coordinator
            .filter(|_| strike.at_coordinator)
            .or(busy)
            .unwrap_or_else(|| self.any_node());
        // A step takes a few store requests, and the fault should fall between any two of them.
        self.wait_ms(0..300).await;
        let start_us = cluster.client.history.now_us();
        self.apply(strike.fault, victim, strike.duration).await?;
        let moment = if busy.is_some() { strike.moment } else { Moment::Any };
        let target = if coordinator == Some(victim) { "coordinator" } else { "member" };
        let text = format!("{:?} of a {target} at {moment:?}", strike.fault);
        cluster.client.history.record(start_us, Some(victim), Event::Fault(text));
        // A handoff or takeover began by ending a node, and a start may have come too early to succeed.
        cluster.nodes().try_for_each(|node| self.start(node))
    }

    /// Another, to strike at the same time.
    pub fn fork(&mut self) -> Self {
        let random = StdRng::from_rng(&mut self.random);
        Self { cluster: self.cluster.clone(), workload: self.workload.clone(), random }
    }

    fn any_node(&mut self) -> usize {
        self.random.random_range(self.cluster.nodes())
    }

    async fn wait_ms(&mut self, range: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.random.random_range(range))).await;
    }

    pub fn start(&mut self, node: usize) -> Result<()> {
        let skew_seconds = [-90, 0, 0, 90][self.random.random_range(0..4)];
        self.cluster.start_node(node, skew_seconds, self.random.random())
    }

    /// Brings the moment about, and returns a node that is in the middle of it.
    async fn reach(&mut self, strike: Strike) -> Option<usize> {
        let cluster = self.cluster.clone();
        let only = cluster.coordinator().filter(|_| strike.at_coordinator);
        let is_aimed = |node| only.is_none_or(|only| only == node);
        match strike.moment {
            Moment::Any => None,
            Moment::Cutover => self.cutover().await,
            Moment::Handoff => {
                let leaver =
                    only.filter(|_| self.random.random()).unwrap_or_else(|| self.any_node());
                cluster.signal(leaver, Signal::TERM)?;
                cluster.client.history.note(Some(leaver), Event::Fault("SIGTERM".into()));
                let successor = self
                    .sighting(|node, line| node != leaver && line.contains("/manifest"))
                    .await?;
                Some(if self.random.random() { leaver } else { successor })
            }
            Moment::Takeover => {
                let (owner, log) = self.any_log(None).await?;
                cluster.kill(owner);
                cluster.client.history.note(Some(owner), Event::Fault("SIGKILL".into()));
                let standby = self.sealer(owner, &log).await?;
                self.wait_ms(0..1500).await;
                Some(standby)
            }
            Moment::Promotion => {
                let (owner, log) = self.any_log(only).await?;
                cluster.signal(owner, Signal::STOP)?;
                cluster.client.history.note(Some(owner), Event::Fault("SIGSTOP".into()));
                let standby = self.sealer(owner, &log).await;
                cluster.signal(owner, Signal::CONT);
                standby.map(|standby| if self.random.random_ratio(1, 3) { owner } else { standby })
            }
            Moment::FalseAlarm => {
                let node = only.unwrap_or_else(|| self.any_node());
                cluster.signal(node, Signal::STOP)?;
                self.wait_ms(700..2400).await;
                cluster.signal(node, Signal::CONT);
                self.wait_ms(0..4000).await;
                Some(node)
            }
            Moment::Flush => {
                self.sighting(|node, line| {
                    is_aimed(node) && line.starts_with("PUT ") && line.contains("/segments/")
                })
                .await
            }
            Moment::Deletion => {
                self.sighting(|node, line| {
                    is_aimed(node) && (line.starts_with("DELETE ") || line.contains("?delete"))
                })
                .await
            }
            Moment::WakeUp => {
                let status = cluster.client.status();
                let asleep = status.epochs.iter().filter(|epoch| {
                    epoch.start > Some(status.floor)
                        && epoch.databases.iter().all(|database| database.owner.is_none())
                });
                let epoch = asleep.choose(&mut self.random)?;
                self.workload.send_late(epoch.start? / 1_000_000 + 2000, &mut self.random);
                let folder = format!("/db/{}-", epoch.id);
                self.sighting(|_, line| line.starts_with("PUT ") && line.contains(&folder)).await
            }
        }
    }

    /// Either when the new epoch enters the map, or when current records start to go to it.
    async fn cutover(&mut self) -> Option<usize> {
        let client = self.cluster.client.clone();
        // An epoch of one range puts the whole crowd under one series limit.
        let ranges = self.random.random_range(0..=7).max(1);
        if !client.scale(self.any_node(), ranges).await {
            return None;
        }
        if self.random.random() {
            sleep(Duration::from_millis(1500)).await;
            let wait_ms =
                client.status().epochs.last()?.start? / 1_000_000 - client.history.now_ms() - 300;
            if (0..30_000).contains(&wait_ms) {
                sleep(Duration::from_millis(wait_ms as u64)).await;
            }
        }
        Some(self.any_node())
    }

    /// The next node to store a slot, and how each PUT into its log begins.
    async fn any_log(&self, only: Option<usize>) -> Option<(usize, String)> {
        let is_slot = |node, line: &str| {
            only.is_none_or(|only| only == node)
                && line.starts_with("PUT ")
                && line.contains("/log/")
        };
        let (owner, line) = self.request(is_slot).await?;
        Some((owner, line.split_once("/log/")?.0.to_owned() + "/log/"))
    }

    /// The next node to write into another's log.
    async fn sealer(&self, owner: usize, log: &str) -> Option<usize> {
        self.sighting(|node, line| node != owner && line.starts_with(log)).await
    }

    /// The next node to send the store such a request.
    async fn sighting(&self, is_wanted: impl Fn(usize, &str) -> bool) -> Option<usize> {
        Some(self.request(is_wanted).await?.0)
    }

    /// The next node to send the store a wanted request, and that request's first line.
    pub async fn request(
        &self,
        is_wanted: impl Fn(usize, &str) -> bool,
    ) -> Option<(usize, String)> {
        let mut requests = self.cluster.network.store_requests();
        let search = async {
            loop {
                match requests.recv().await {
                    Ok((node, line)) if is_wanted(node, &line) => return Some((node, line)),
                    Err(RecvError::Closed) => return None,
                    _ => {}
                }
            }
        };
        timeout(Duration::from_secs(8), search).await.ok()?
    }

    pub async fn apply(&mut self, fault: Fault, victim: usize, duration: Duration) -> Result<()> {
        let cluster = self.cluster.clone();
        match fault {
            Fault::Kill => {
                cluster.kill(victim);
                sleep(duration.mul_f64(self.random.random())).await;
            }
            Fault::KillAll => {
                cluster.nodes().for_each(|node| cluster.kill(node));
                sleep(duration).await;
            }
            Fault::Pause => {
                cluster.signal(victim, Signal::STOP);
                sleep(duration).await;
                cluster.signal(victim, Signal::CONT);
            }
            Fault::Freeze => cluster.freeze(victim, duration).await?,
            Fault::FreezeOthers => {
                let others = cluster.nodes().filter(|&node| node != victim);
                futures::future::try_join_all(others.map(|node| cluster.freeze(node, duration)))
                    .await?;
            }
            Fault::Restart => cluster.terminate(victim).await,
            Fault::RollingRestart => {
                for node in cluster.nodes().cycle().skip(victim).take(cluster.nodes().len()) {
                    cluster.terminate(node).await;
                    self.start(node)?;
                    self.wait_ms(500..2500).await;
                }
            }
            Fault::ClockAhead | Fault::ClockBehind => {
                cluster.kill(victim);
                cluster.start_node(
                    victim,
                    if fault == Fault::ClockAhead { 90 } else { -90 },
                    true,
                )?;
            }
            Fault::Throttling
            | Fault::StoreErrors
            | Fault::LostStoreReplies
            | Fault::LateWrites
            | Fault::CannotPut
            | Fault::WriteOutage
            | Fault::Outage => {
                let rules = self.store_rules(fault, victim);
                cluster.trouble_store(&rules, duration, self.random.random()).await?;
            }
            _ => {
                let cuts = self.cuts(fault, victim);
                cluster.network.cut(&cuts);
                sleep(duration).await;
                cluster.network.heal(&cuts);
            }
        }
        cluster.copy_bucket()
    }

    fn cuts(&mut self, fault: Fault, victim: usize) -> Vec<Cut> {
        let resets = self.random.random_ratio(1, 4);
        let cut = |caller, callee, direction| Cut { caller, callee, direction, resets };
        let mut others: Vec<_> = self.cluster.nodes().filter(|node| *node != victim).collect();
        if fault == Fault::CutFromOneNode {
            let coordinator =
                self.cluster.coordinator().filter(|node| *node != victim && self.random.random());
            others = coordinator.or(others.choose(&mut self.random).copied()).into_iter().collect();
        }
        let outward = |direction| {
            others.iter().map(|other| cut(victim, Callee::Node(*other), direction)).collect()
        };
        let inward = |direction| {
            others.iter().map(|other| cut(*other, Callee::Node(victim), direction)).collect()
        };
        let store = |direction| vec![cut(victim, Callee::Store, direction)];
        let requests = Direction::Requests;
        let replies = Direction::Replies;
        let nodes: Vec<Cut> =
            [outward(requests), outward(replies), inward(requests), inward(replies)].concat();
        match fault {
            Fault::CutOff => [nodes, store(requests), store(replies)].concat(),
            Fault::CannotCall => outward(requests),
            Fault::CannotBeCalled => inward(requests),
            Fault::HearsNoReplies => outward(replies),
            Fault::CutFromStore => [store(requests), store(replies)].concat(),
            Fault::HearsNoStoreReplies => store(replies),
            _ => nodes,
        }
    }

    fn store_rules(&mut self, fault: Fault, victim: usize) -> Vec<Value> {
        let share = [0.05, 0.2, 0.5][self.random.random_range(0..3)];
        let some = |fault: Value| json!({"fault": fault, "probability": share});
        let mut rules = match fault {
            Fault::Throttling if self.random.random() => vec![json!({"fault": {"rate_limit": 10}})],
            Fault::Throttling => {
                vec![some(json!("slow_down")), some(json!({"latency": "500ms..4s"}))]
            }
            Fault::StoreErrors => vec![
                some(json!("internal_error")),
                some(json!("drop_connection")),
                json!({"fault": "conflict", "probability": share, "operations": ["put"]}),
            ],
            Fault::LostStoreReplies => {
                vec![some(json!("lose_reply")), some(json!("error_after_effect"))]
            }
            Fault::CannotPut => {
                let faults =
                    [json!("internal_error"), json!("black_hole"), json!({"latency": "5s..8s"})];
                let fault = faults.choose(&mut self.random);
                let key_id = Cluster::key_id(victim);
                return vec![json!({"fault": fault, "operations": ["put"], "key_id": key_id})];
            }
            Fault::WriteOutage => {
                return vec![json!({"fault": "internal_error", "operations": ["put"]})];
            }
            Fault::LateWrites => {
                vec![
                    json!({"fault": {"late_write": "200ms..20s"}, "probability": share, "operations": ["put", "delete"]}),
                ]
            }
            _ => {
                return vec![
                    json!({"fault": (["black_hole", "drop_connection", "slow_down"].choose(&mut self.random))}),
                ];
            }
        };
        if self.random.random_ratio(2, 3) {
            rules.iter_mut().for_each(|rule| rule["key_id"] = Cluster::key_id(victim).into());
        }
        rules
    }
}
