//! Objects are deleted, cut short or rolled back around the failure of nodes. Then they are restored, or given up.

mod harm;
mod survey;
mod target;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use object_store::ObjectStore;
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use crate::Run;
use crate::cluster::Cluster;
use crate::history::{Event, Failure, Loss, Signal, Status};
use crate::nemesis::{Fault, Nemesis};
use crate::scenario::{Scenario, deal};
pub use harm::Manner;
use harm::{Copies, Harm};
use survey::Survey;
use target::Aim;
pub use target::Target;

/// A restored slot is noticed within this.
const CURED_WITHIN: Duration = Duration::from_secs(160);
/// Longer than a takeover and the 3 s after it.
const CALM: Duration = Duration::from_secs(7);
/// Long enough for whatever deletes logs and files to act on what it has not found.
const NEGLECT: Duration = Duration::from_secs(40);

/// What happens to the nodes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Upset {
    None,
    /// The fault follows the damage.
    After(Fault),
    /// The damage is done while the victims are dead.
    Around(Fault),
}

const UPSETS: [Upset; 7] = [
    Upset::None,
    Upset::After(Fault::Kill),
    Upset::After(Fault::KillAll),
    Upset::After(Fault::Pause),
    Upset::After(Fault::Restart),
    Upset::Around(Fault::Kill),
    Upset::Around(Fault::KillAll),
];

struct Round<'a> {
    cluster: &'a Cluster,
    bucket: &'a dyn ObjectStore,
    harms: Vec<Harm>,
    survey: Survey<'a>,
}

pub async fn play(run: &Run, mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    let workload = nemesis.workload.clone();
    let bucket = cluster.bucket()?;
    let client = &*cluster.client;
    let gives_up = run.scenario == Scenario::Loss;
    let chosen = if run.targets.is_empty() && gives_up { Target::LOSABLE } else { &run.targets };
    let mut targets = Vec::new();
    let mut upsets = Vec::new();
    let mut older = Copies::new();
    // The plan has its own generator, so that a seed gives the same rounds however each of them turns out.
    let mut plan = StdRng::from_rng(&mut nemesis.random);
    // Until every node has flushed.
    sleep(3 * CALM).await;
    while Instant::now() < end {
        let target = deal(&mut targets, chosen, &mut plan);
        let upset = draw(&mut upsets, &mut plan);
        let manner = deal(&mut Vec::new(), &run.manners, &mut plan);
        let keeps_copies = plan.random();
        let is_neglected = plan.random_ratio(1, 3);
        let copies = harm::copy(&bucket).await?;
        older.extend(
            copies
                .into_iter()
                .filter(|(path, _)| !(keeps_copies && older.contains_key(path)))
                .collect::<Vec<_>>(),
        );
        let earlier = client.status();
        sleep(CALM).await;
        let Some((aim, victim)) = take_aim(&mut nemesis, target, manner, &earlier).await else {
            continue;
        };
        let start_us = client.history.now_us();
        let harms = strike(&mut nemesis, &bucket, &aim, upset, victim, &older).await?;
        if harms.is_empty() {
            continue;
        }
        let damaged = Vec::from_iter(harms.iter().map(|harm| harm.path.to_string()));
        let first = harms.iter().take(3).map(|harm| format!("{} {:?}", harm.path, harm.manner));
        let text = format!("{target:?}: {:?} of {}, {upset:?}", Vec::from_iter(first), harms.len());
        client.history.record(start_us, Some(victim), Event::Fault(text));
        let deleted = harms.iter().filter(|harm| harm.manner == Manner::Deleted);
        client
            .history
            .note(None, Event::Deleted(deleted.map(|harm| harm.path.to_string()).collect()));

        let random = StdRng::from_rng(&mut nemesis.random).into();
        let survey = Survey { client, workload: &workload, damaged: damaged.clone(), random };
        let round = Round { cluster: &cluster, bucket: &bucket, harms, survey };
        // Without a map, nodes serve nothing.
        let mut named = BTreeSet::new();
        if !target.has_map() {
            round.survey.new_records().await;
            named = round.examine().await?;
        }
        sleep(if is_neglected { NEGLECT } else { CALM / 2 }).await;
        match gives_up {
            true => round.give_up(named).await?,
            false => round.restore(&mut nemesis).await?,
        }
        client.history.record(start_us, None, Event::Damage(damaged));
    }
    Ok(())
}

fn draw(deck: &mut Vec<Upset>, random: &mut StdRng) -> Upset {
    if deck.is_empty() {
        deck.extend(UPSETS);
    }
    deck.swap_remove(random.random_range(0..deck.len()))
}

/// The place of the damage, and the node that has most to do with it.
async fn take_aim(
    nemesis: &mut Nemesis,
    target: Target,
    manner: Manner,
    earlier: &Status,
) -> Option<(Aim, usize)> {
    if target.is_in_log() {
        let is_slot = |_, line: &str| line.starts_with("PUT ") && line.contains("/log/");
        let (node, line) = nemesis.request(is_slot).await?;
        let log = line.split_once("/writer/")?.1.split_once('/')?.0;
        return Some((Aim { target, manner, folder: format!("writer/{log}") }, node));
    }
    let cluster = &nemesis.cluster;
    let status = cluster.client.status();
    let now_us = cluster.client.history.now_us();
    let database = target::choose_database(&status, earlier, now_us, &mut nemesis.random)?;
    let owner = database.owner.as_ref().and_then(|owner| cluster.node_at(owner));
    let victim = owner.or(cluster.coordinator())?;
    Some((Aim { target, manner, folder: format!("db/{}", database.id) }, victim))
}

async fn strike(
    nemesis: &mut Nemesis,
    bucket: &dyn ObjectStore,
    aim: &Aim,
    upset: Upset,
    victim: usize,
    older: &Copies,
) -> Result<Vec<Harm>> {
    let cluster = nemesis.cluster.clone();
    let since_ms = cluster.client.history.now_ms();
    if let Upset::Around(fault) = upset {
        nemesis.apply(fault, victim, Duration::ZERO).await?;
    }
    // A known issue: the map and its spare can both be rolled back unnoticed, while no node runs.
    let all_die = matches!(upset, Upset::After(Fault::KillAll) | Upset::Around(Fault::KillAll));
    let manner = match (aim.target, aim.manner) {
        (Target::MapAndSpare, Manner::RolledBack) if all_die => Manner::Deleted,
        // An older object of groups cannot be told from a change of the rules.
        (Target::Rules, Manner::RolledBack) => Manner::CutShort,
        (_, manner) => manner,
    };
    let paths = aim.objects(bucket, since_ms, &mut nemesis.random).await?;
    let harms = paths
        .into_iter()
        .map(|path| Harm::inflict(bucket, path, manner, older, nemesis.random.random()));
    let harms = try_join_all(Vec::from_iter(harms)).await?;
    if let Upset::After(fault) = upset {
        // A flush soon makes a slot needless.
        let longest_ms = if aim.target.is_in_log() { 500 } else { 8000 };
        sleep(Duration::from_millis(nemesis.random.random_range(0..longest_ms))).await;
        nemesis.apply(fault, victim, Duration::from_secs(3)).await?;
    }
    for node in cluster.nodes() {
        nemesis.start(node)?;
        if nemesis.random.random() {
            cluster.client.empty_caches(node).await;
        }
    }
    Ok(harms.into_iter().flatten().collect())
}

impl Round<'_> {
    /// Runs `fsck` between two surveys, so that it can be held to what both of them name. Returns that.
    async fn examine(&self) -> Result<BTreeSet<String>> {
        let before = self.survey.everything().await;
        self.cluster.fsck().await?;
        Ok(&before & &self.survey.everything().await)
    }

    async fn restore(&self, nemesis: &mut Nemesis) -> Result<()> {
        let (map, others): (Vec<_>, Vec<_>) =
            self.harms.iter().partition(|harm| harm.path.as_ref() == "map");
        try_join_all(others.iter().map(|harm| harm.undo(self.bucket))).await?;
        for harm in map {
            self.cluster.fsck().await?;
            let spare = harm::list(self.bucket, "spare").await?.pop().context("no spare map")?;
            match harm::read(self.bucket, &spare.location).await?.0 {
                Some(spare) if nemesis.random.random() => {
                    let history = &self.cluster.client.history;
                    let start_us = history.now_us();
                    if harm.replace(self.bucket, &spare).await? {
                        history.record(start_us, None, Event::SpareRestored);
                    }
                }
                _ => harm.undo(self.bucket).await?,
            }
            // A node that began to start before the cure may yet end.
            sleep(CALM / 2).await;
            self.cluster.nodes().try_for_each(|node| nemesis.start(node))?;
        }
        // The command must look again, and refuse what is sound. So nothing that it gives up is excused.
        if let Some(harm) = others.choose(&mut nemesis.random).filter(|_| nemesis.random.random())
            && let (true, output) = self.cluster.accept_loss(harm.path.as_ref()).await?
            && !output.contains("nothing:")
        {
            let problem = format!("accept-loss gave up {}, which was back: {output}", harm.path);
            self.cluster.client.history.note(None, Event::Stuck(problem));
        }
        self.until_cured(async |_, _| Ok(())).await
    }

    /// Gives up what queries and `fsck` name, and restores what only `fsck` names and the command refuses.
    async fn give_up(&self, first: BTreeSet<String>) -> Result<()> {
        let cure = async |needed: &BTreeSet<String>, faulted: &BTreeSet<String>| {
            for harm in &self.harms {
                let path = harm.path.as_ref();
                let is_named = needed.contains(path) || faulted.contains(path);
                if is_named && !self.accept_loss(path).await? && !needed.contains(path) {
                    harm.undo(self.bucket).await?;
                }
            }
            Ok(())
        };
        // A query names only the first object that it misses, and the time for a cure begins after the commands.
        cure(&first, &self.survey.named_in(&self.cluster.fsck().await?.1)).await?;
        self.until_cured(cure).await
    }

    /// Whether the command gave the object up.
    async fn accept_loss(&self, object: &str) -> Result<bool> {
        let client = &self.cluster.client;
        let start_us = client.history.now_us();
        let (is_done, output) = self.cluster.accept_loss(object).await?;
        let mut losses = Vec::new();
        for line in output.lines().skip(1).filter(|_| is_done) {
            losses.extend(loss(line.trim(), &client.status()).with_context(|| line.to_string())?);
        }
        client.history.record(start_us, None, Event::AcceptLoss { output, losses });
        Ok(is_done)
    }

    /// Every query must succeed again, and `fsck` be clean. Until then, `cure` gets what each of them names.
    async fn until_cured(
        &self,
        cure: impl AsyncFn(&BTreeSet<String>, &BTreeSet<String>) -> Result<()>,
    ) -> Result<()> {
        let attempt = async || {
            let needed = self.survey.everything().await;
            let is_cured = async {
                let (is_clean, output) = self.cluster.fsck().await?;
                cure(&needed, &self.survey.named_in(&output)).await?;
                // A log that had lost its end is whole only once an operator has said so.
                let advised =
                    output.split("`treering accept-loss ").filter_map(|it| it.split_once('`'));
                for log in
                    BTreeSet::from_iter(advised.map(|it| it.0).filter(|it| it.ends_with("/log")))
                {
                    self.accept_loss(log).await?;
                }
                anyhow::ensure!(needed.is_empty(), "queries name {needed:?}");
                anyhow::ensure!(is_clean, "{output}");
                Ok(())
            };
            is_cured.await.map_err(|error| Failure::NoReply(format!("{error:#}")))
        };
        self.survey.insist("the cure did not work", CURED_WITHIN, attempt).await;
        Ok(())
    }
}

/// What a line of `accept-loss` says is given up. Outside, a database is known only by its epoch's times.
fn loss(line: &str, status: &Status) -> Result<Vec<Loss>> {
    let words: Vec<_> = line.split([' ', ',']).filter(|word| !word.is_empty()).collect();
    let (signals, database, from_ms, to_ms) = match words[..] {
        ["nothing:", ..] => return Ok(Vec::new()),
        [signal, "of", "database", database, .., "between", from, "and", to, "ms"] => {
            let signals: &[_] = match signal {
                "metrics" => &[Signal::Metrics],
                // Lines carry the exemplars.
                "logs" => &[Signal::Logs, Signal::Exemplars],
                _ => &[Signal::Traces],
            };
            (signals, database, from.parse()?, to.parse()?)
        }
        [_, _, "of", "database", database, ..] => (&Signal::ALL[..], database, i64::MIN, i64::MAX),
        _ => anyhow::bail!("an unknown kind of loss"),
    };
    // A database that has expired since has nothing left to lose.
    let Some((first_ms, last_ms)) = status.times_ms(database) else { return Ok(Vec::new()) };
    let from_ms = from_ms.max(first_ms);
    let to_ms = to_ms.min(last_ms);
    Ok(signals.iter().map(|&signal| Loss { signal, from_ms, to_ms }).collect())
}
