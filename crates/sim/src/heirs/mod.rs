//! The real tables of all three signals under seeded faults: the bucket alone must be enough.
//!
//! Standbys inherit freezes, ended series and seeds, which the toy table has none of. After each
//! acknowledged slot the databases are opened from a copy of the bucket, and compared with the
//! acknowledgments, as are the answers of owners and followers.

mod cold;
mod deletions;
mod faults;
mod ledger;
mod records;
mod swaps;

use std::{ops::Range, sync::Arc, time::Duration};

use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use treering_context::Config;
use treering_core::{Error, Signal, Tenant, TimeRange, Timestamp};
use treering_database::{bootstrap, fsck};
use treering_map::safeguard::{REMOVED, Safeguard};

use self::{
    ledger::{Checks, Ledger},
    records::{Record, SERIES_LIMIT},
};
use crate::{
    chaos::hurried,
    cluster::{DAY, seconds},
    first_failing_seed, number_from, simulate,
    store::Client,
    world::World,
};

const FAULTS_FOR: Duration = Duration::from_secs(45);
const RECOVER_WITHIN: Duration = Duration::from_secs(60);
const MOST_REQUESTS: usize = 60;
const HOUR_MS: i64 = 3_600_000;
/// The backfill begins so long ago, and gains an hour every few seconds, so that its series end.
const BACKFILL_MS: i64 = 20 * HOUR_MS;
const BACKFILL_SPEED: i64 = 1000;
const FIRST_SEED_THAT_DELETES: u64 = 1 << 32;
/// From this on the faults are those of swaps, and one seed in four deletes.
const FIRST_SEED_THAT_SWAPS: u64 = 1 << 33;

/// Makes up what senders send: series that come, go and return, with records that are current, old and late.
struct Senders {
    world: Arc<World>,
    began_ms: i64,
    /// The share of requests whose records are of the present, and not of the backfill.
    present_share: f64,
    next_source: u32,
}

impl Senders {
    fn time_ms(&self) -> i64 {
        let now_ms = self.world.now().millis();
        let backfill_ms = self.began_ms - BACKFILL_MS + (now_ms - self.began_ms) * BACKFILL_SPEED;
        match self.world.chance(self.present_share) {
            true => now_ms,
            false if self.world.chance(0.15) => {
                backfill_ms.min(now_ms) - self.world.pick(0..5 * HOUR_MS as u64) as i64
            }
            false => backfill_ms.min(now_ms),
        }
    }

    fn records(&mut self) -> Vec<Record> {
        let time_ms = self.time_ms();
        self.next_source += u32::from(self.world.chance(0.5));
        let newest = self.next_source;
        let older = (0..self.world.pick(0..5)).map(|_| {
            let reach = if self.world.chance(0.6) { 8 } else { u64::MAX };
            newest - self.world.pick(0..reach.min(u64::from(newest) + 1)) as u32
        });
        let mut sources = Vec::from_iter(older.chain([newest]));
        sources.sort_unstable();
        sources.dedup();
        sources.into_iter().map(|source| Record { source, time_ms }).collect()
    }

    /// More series than a tenant may have, for which a table ends all that it can.
    fn crowd(&self) -> Vec<Record> {
        let time_ms = self.time_ms();
        let first = self.world.pick(0..1 << 30) as u32;
        (first..=first + SERIES_LIMIT).map(|source| Record { source, time_ms }).collect()
    }
}

async fn start(seed: u64) -> Arc<World> {
    let config = Config {
        flush_interval: Duration::from_millis([1000, 2000, 5000][seed as usize % 3]),
        flush_bytes: 20_000,
        delete_after: seconds(2),
        ..hurried(DAY * 3)
    };
    let world = World::new(seed, config, if seed % 4 < 2 { 20..200 } else { 2..30 });
    *world.engines.lock() = Some(records::engines);
    if has_past(seed) {
        let history = [(Timestamp::MIN, 2), (world.now(), 1)];
        let store = Client::new(&world, None, true);
        bootstrap::init(store, &history, Default::default(), [0; 32]).await.expect("it is empty");
    }
    world.add_machines(world.pick(2..5) as usize);
    sleep(seconds(4)).await;
    world
}

/// Whether the backfill has an epoch of its own, which seeds the present one with series that are idle.
fn has_past(seed: u64) -> bool {
    seed % 2 == 1
}

async fn keep_sending(ledger: &Arc<Ledger>, seed: u64, requests: &mut JoinSet<()>) {
    let world = &ledger.world;
    let mut senders = Senders {
        world: world.clone(),
        began_ms: world.now().millis(),
        present_share: if has_past(seed) { 0.6 } else { 0.0 },
        next_source: 0,
    };
    let crowded = Tenant::from_stored("crowded");
    let mut is_crowding = true;
    loop {
        sleep(world.millis(0..300)).await;
        while requests.try_join_next().map(|ended| ended.expect("no check panics")).is_some() {}
        if requests.len() >= MOST_REQUESTS {
            continue;
        }
        let has_samples = !*ledger.holds_back_samples.lock();
        let signal = match has_samples && world.chance(0.67) {
            true => Signal::Metrics,
            false => Signal::ALL[world.pick(1..3) as usize],
        };
        requests.spawn(ledger.clone().send_and_check(signal, senders.records()));
        is_crowding ^= world.chance(0.05);
        if has_samples && is_crowding && world.chance(0.3) {
            let ledger = ledger.clone();
            let crowded = crowded.clone();
            let crowd = senders.crowd();
            requests
                .spawn(async move { _ = ledger.deliver(&crowded, Signal::Metrics, &crowd).await });
        }
    }
}

/// Ends at the first broken promise.
async fn run(seed: u64) -> (Vec<String>, Checks) {
    let world = start(seed).await;
    let ledger = Ledger::new(&world);
    let mut requests = JoinSet::new();
    let swaps = seed >= FIRST_SEED_THAT_SWAPS;
    let deletes = seed >= FIRST_SEED_THAT_DELETES && (!swaps || seed % 16 >= 12);
    let faults = async {
        // A seed of swaps goes on until it has had one.
        let length = || FAULTS_FOR * if swaps && ledger.checks.lock().swaps == 0 { 3 } else { 1 };
        while world.elapsed() < length() && world.violations().is_empty() {
            sleep(world.millis(500..4000)).await;
            if swaps { swaps::strike(&ledger).await } else { faults::strike(&ledger).await }
        }
    };
    tokio::select! {
        biased;
        () = faults => {}
        () = deletions::keep_deleting(&ledger), if deletes => {}
        () = keep_sending(&ledger, seed, &mut requests) => {}
    }
    if world.violations().is_empty() {
        if timeout(RECOVER_WITHIN, requests.join_all()).await.is_err() {
            world.violate("a request is failing long after the last fault".into());
        }
        restart_and_audit(&ledger).await;
    }
    world.hosts().iter().for_each(|host| host.kill());
    (world.violations(), *ledger.checks.lock())
}

/// Has one new node open, flush and compact everything, and reads that hour by hour.
async fn restart_and_audit(ledger: &Ledger) {
    let world = &ledger.world;
    world.hosts().iter().for_each(|host| host.kill());
    let survivor = world.boot(0);
    sleep(seconds(20)).await;
    let now_ms = world.now().millis();
    let hours = (0..30).map(|age| [age + 1, age].map(|age| now_ms - age * HOUR_MS));
    let hours = hours.map(|hour| hour.map(Timestamp::from_millis));
    let samples = hours.map(|[start, end]| (Signal::Metrics, TimeRange::new(start, end)));
    for (signal, time) in samples.chain(Signal::ALL.map(|signal| (signal, TimeRange::ALL))) {
        ledger.check_bucket(signal, time).await;
    }
    let deadline = world.elapsed() + RECOVER_WITHIN;
    for signal in Signal::ALL {
        let answer = loop {
            match ledger.check_node(&survivor, signal, TimeRange::ALL).await {
                // A querier also starts over if a compaction has replaced a file under it.
                Err(Error::Stale(_)) if world.elapsed() < deadline => {}
                answer => break answer,
            }
        };
        answer.unwrap_or_else(|error| world.violate(format!("the audit failed: {error}")));
    }
    survivor.kill();
    match fsck(Client::new(world, None, false), &records::engines(), &[], u64::MAX).await {
        Ok(report) => report.problems.iter().for_each(|it| world.violate(format!("fsck: {it}"))),
        Err(error) => world.violate(format!("fsck failed: {error}")),
    }
}

/// The first seed that breaks a promise, and how.
fn first_failure(seeds: Range<u64>, removed: Option<Safeguard>) -> Option<(u64, String)> {
    first_failing_seed(seeds, |seed| {
        REMOVED.set(removed);
        let Ok((violations, checks)) = std::panic::catch_unwind(|| simulate(run(seed))) else {
            return Some("a panic".into());
        };
        println!("seed {seed}: {checks:?} {:?}", violations.first());
        let is_idle = checks.cold < 40
            || checks.live < 10
            || seed >= FIRST_SEED_THAT_SWAPS && checks.swaps == 0;
        violations.into_iter().next().or(is_idle.then(|| format!("only {checks:?}")))
    })
}

#[test]
fn the_bucket_alone_has_every_acknowledged_record_whoever_inherits_what() {
    let first = number_from("TREERING_FIRST_SEED", 0);
    assert_eq!(first_failure(first..first + number_from("TREERING_SEEDS", 48), None), None);
}

#[test]
fn so_it_does_while_purges_end_series_and_drop_their_labels() {
    let first = FIRST_SEED_THAT_DELETES + number_from("TREERING_FIRST_SEED", 0);
    assert_eq!(first_failure(first..first + number_from("TREERING_SEEDS", 16), None), None);
}

#[test]
fn so_it_does_while_owners_and_standbys_swap() {
    let first = FIRST_SEED_THAT_SWAPS + number_from("TREERING_FIRST_SEED", 0);
    assert_eq!(first_failure(first..first + number_from("TREERING_SEEDS", 48), None), None);
}

#[test]
fn it_does_not_if_a_former_owner_forgets_its_freeze() {
    let seeds = FIRST_SEED_THAT_SWAPS..FIRST_SEED_THAT_SWAPS + 500;
    let caught = first_failure(seeds, Some(Safeguard::FreezeOutlastsRelease));
    println!("{:?}", caught.expect("the safeguard is missed"));
}

#[test]
fn it_does_not_if_a_follower_may_record_a_loss() {
    let caught = first_failure(0..500, Some(Safeguard::LossByClaim));
    println!("{:?}", caught.expect("the safeguard is missed"));
}
