//! Alerting rules. One task has all of a tenant's rules of one name, and so every word on their alerts.
//!
//! A rule's state goes by its definition, so renaming or moving its group changes only its times. A
//! changed rule is a new one, which takes over by their labels the alerts that it finds.

mod alert;
mod announcer;
mod checkpoint;
mod evaluator;
mod family;
mod inputs;
mod reading;
mod shared;
mod state;

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use futures::future::{AbortHandle, abortable};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use treering_core::{Error, Result, Timestamp};

pub use self::{
    alert::reads_alerts,
    inputs::{Inputs, unseen_alerts},
};
pub use self::{
    alert::{ALERT_METRICS, Alert, Alerts, NAME_LABEL, bytes},
    checkpoint::Checkpoint,
    evaluator::Turns,
    family::{Family, Member, Name},
    state::RuleState,
};
use self::{evaluator::Evaluator, shared::Shared};
use crate::{Ruler, output::Output};

/// Time may jump, so no task sleeps for longer than this.
const LONGEST_SLEEP_MS: i64 = 5000;
const RETRY_AFTER: Duration = Duration::from_secs(1);
const ASK_ALERTMANAGERS_EVERY: Duration = Duration::from_secs(30);
/// One name's checkpoints take about this many bytes a second at most, but there is one in each interval.
const CHECKPOINT_BYTES_PER_SECOND: f64 = 50_000.0;

/// Evaluates a name's rules and sends their alerts. It returns once nothing is left of either.
pub async fn follow(ruler: Arc<Ruler>, name: Name, mut family: watch::Receiver<Family>) {
    let first = family.borrow_and_update().clone();
    let checkpoint = Checkpoint::load(&ruler, &name, &first).await;
    let shared = Arc::new(Shared::new(ruler, name, checkpoint, family.clone()));
    tokio::select! {
        () = evaluate_members(&shared, family) => {}
        () = keep_storing(&shared) => {}
        _ = async { tokio::join!(keep_renewing(&shared), adopt_strays(&shared)) } => {}
    }
}

async fn evaluate_members(shared: &Arc<Shared>, mut family: watch::Receiver<Family>) {
    let mut tasks = JoinSet::new();
    let mut running = HashMap::<u64, (Member, AbortHandle)>::default();
    loop {
        let current = family.borrow_and_update().clone();
        let members = HashMap::from_iter(current.members.iter().map(|member| (member.id, member)));
        let gone = running.extract_if(|id, (member, _)| members.get(id) != Some(&&*member));
        gone.for_each(|(_, (_, task))| task.abort());
        shared.set_family(&current);
        for member in &current.members {
            running.entry(member.id).or_insert_with(|| {
                let (task, handle) = abortable(Evaluator::run(shared.clone(), member.clone()));
                tasks.spawn(task);
                (member.clone(), handle)
            });
        }
        while tasks.try_join_next().is_some() {}
        if family.changed().await.is_err() {
            return;
        }
    }
}

/// Runs beside the evaluations, so that neither a slow rule nor a failing write lets an alert lapse.
async fn keep_renewing(shared: &Shared) {
    loop {
        let next_ms = shared.send_due();
        nap(&shared.ruler, next_ms).await;
    }
}

async fn nap(ruler: &Ruler, until_ms: i64) {
    let wait_ms = until_ms.saturating_sub(ruler.now_millis()).clamp(10, LONGEST_SLEEP_MS);
    sleep(Duration::from_millis(wait_ms as u64)).await;
}

/// A former evaluator may have sent alerts that it never stored. Only Alertmanagers know of those.
async fn adopt_strays(shared: &Shared) {
    let Some(source) = shared.source_of_strays() else { return };
    let Shared { ruler, name, .. } = shared;
    let lapsed_at = Instant::now() + Duration::from_millis(source.lapse_ms() as u64);
    while Instant::now() < lapsed_at {
        if let Some(heard) = ruler.notifier.heard(&ruler.config, &source, &name.alert).await {
            return shared.add_strays(heard);
        }
        sleep(ASK_ALERTMANAGERS_EVERY).await;
    }
}

/// Ends the alerts of removed rules, and stores checkpoints.
async fn keep_storing(shared: &Shared) {
    let ruler = &shared.ruler;
    let mut dated = Timestamp::MIN;
    while !shared.is_finished() {
        let started = Instant::now();
        let interval = shared.interval();
        let mut pause = RETRY_AFTER;
        if ruler.writes_work() {
            let stored = async {
                end_removed_rules(shared).await;
                end_series(shared).await?;
                // It is dated first, so that a pause from here on cannot put it after a successor's.
                let date = ruler.config.host.time().max(dated.plus_nanos(1));
                let Some(unstored) = shared.unstored(date) else { return Ok(0) };
                dated = date;
                store(shared, unstored, date).await
            };
            if let Ok(bytes) = stored.await {
                let pace = Duration::from_secs_f64(bytes as f64 / CHECKPOINT_BYTES_PER_SECOND);
                sleep(pace.min(interval / 2).saturating_sub(started.elapsed())).await;
                pause = if shared.has_removed_rules() { RETRY_AFTER } else { interval };
            }
        }
        _ = timeout(pause, shared.changed.notified()).await;
    }
}

async fn store(shared: &Shared, unstored: shared::Unstored, date: Timestamp) -> Result<usize> {
    if !shared.ruler.is_own(shared.name.id()).await? {
        return Err(Error::Unavailable("another node has these rules".into()));
    }
    let bytes = unstored.checkpoint.clone().write(&shared.ruler, &unstored.stream, date).await?;
    shared.note_stored(unstored, date);
    Ok(bytes)
}

async fn end_removed_rules(shared: &Shared) {
    let ruler = &shared.ruler;
    let Some(due_ms) = shared.expired(true).into_iter().map(|expiry| expiry.1).max() else {
        return;
    };
    // A rule may be on its way to another group. Nothing is added to an object that is damaged.
    let is_whole = match ruler.catalog.check_since(due_ms, ruler.now_millis()).await {
        Ok(()) => true,
        Err(Error::Corrupt(_)) => false,
        Err(_) => return,
    };
    if !ruler.is_scheduled() {
        return;
    }
    let expired = shared.expired(is_whole).into_iter().filter(|expiry| expiry.1 <= due_ms);
    shared.drop_rules(&Vec::from_iter(expired.map(|expiry| expiry.0)));
}

async fn end_series(shared: &Shared) -> Result<()> {
    let ended = shared.take_ended();
    let mut output = Output::new(&shared.name.tenant, &*shared.ruler.config.sink);
    let ungiven = ended.iter().filter(|(series, labels)| !shared.is_given(None, labels, series));
    ungiven.for_each(|(series, labels)| output.end(series, shared.after_samples_ms(labels)));
    let stored = output.store(&*shared.ruler.config.sink).await;
    stored.map(drop).inspect_err(|_| shared.return_ended(ended))
}
