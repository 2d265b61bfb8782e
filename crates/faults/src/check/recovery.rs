//! The recovery targets. In a trial every batch has a record for each stream, so it needs every range.

use std::collections::BTreeSet;

use super::map::statuses;
use super::service::outcome;
use super::{Report, Violation};
use crate::history::{Entry, Event, Failure, Signal, Trial};

const FAILOVER_SECONDS: f64 = 1.5;
const FAILOVER_READ_SECONDS: f64 = 2.0;
const CUT_SECONDS: f64 = 7.0;
const CORDON_SECONDS: f64 = 15.0;
const UPGRADE_SECONDS: f64 = 15.0;
const JOIN_SECONDS: f64 = 20.0;

/// Seconds from the trial's start until a status first showed that its node had a current range, or that it had none.
fn seconds_until_owning(history: &[Entry], trial: &Entry, is_owning: bool) -> f64 {
    let address = history.iter().find_map(|entry| match &entry.event {
        Event::Address(address) if entry.node == trial.node => Some(address),
        _ => None,
    });
    let first = statuses(history).find(|(entry, status)| {
        entry.start_us > trial.start_us
            && status.owners_at(entry.start_us).any(|owner| Some(owner) == address) == is_owning
    });
    first.map_or(f64::INFINITY, |(entry, _)| (entry.end_us - trial.start_us) as f64 / 1e6)
}

/// Seconds until each signal has had a request acknowledged whose records were all made after `since_us`.
fn seconds_to_resume(history: &[Entry], since_us: i64) -> f64 {
    let first_acknowledgment_us = |wanted| {
        let is_proof = |entry: &&Entry| match &entry.event {
            Event::Write { signal, records, reply: Ok(_) } => {
                *signal == wanted && records.iter().all(|record| record.time_ms * 1000 > since_us)
            }
            _ => false,
        };
        history.iter().filter(is_proof).map(|entry| entry.end_us).min()
    };
    let waits = Signal::ALL.map(|signal| {
        first_acknowledgment_us(signal).map(|end_us| (end_us - since_us) as f64 / 1e6)
    });
    waits.into_iter().map(|wait| wait.unwrap_or(f64::INFINITY)).fold(0.0, f64::max)
}

/// The most seconds of a trial in which some signal had no request answered.
fn longest_pause(history: &[Entry], trial: &Entry) -> f64 {
    let pause_us = |wanted| {
        let is_stored = |entry: &&Entry| matches!(&entry.event, Event::Write { signal, reply: Ok(_), .. } if *signal == wanted);
        let ends = history.iter().filter(is_stored).map(|entry| entry.end_us);
        let within = ends.filter(|end_us| (trial.start_us..trial.end_us).contains(end_us));
        let mut ends = Vec::from_iter(within.chain([trial.start_us, trial.end_us]));
        ends.sort_unstable();
        ends.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
    };
    Signal::ALL.map(pause_us).into_iter().max().unwrap_or(0) as f64 / 1e6
}

pub fn check(history: &[Entry], report: &mut Report) {
    for entry in history {
        let Event::Trial(trial) = entry.event else { continue };
        let is_during = |other: &Entry| (entry.start_us..entry.end_us).contains(&other.start_us);
        // A victim's own clients are not spared.
        let is_counted = |other: &&Entry| {
            is_during(other)
                && outcome(other).is_some()
                && (entry.node.is_none() || other.node != entry.node)
        };
        let requests = || history.iter().filter(is_counted);
        let errors: Vec<_> = requests().filter_map(|request| outcome(request).flatten()).collect();
        let longest = |is_write| {
            let requests = requests().filter(|request| {
                matches!(request.event, Event::Write { .. } | Event::Scrape { .. }) == is_write
            });
            requests.map(|request| request.end_us - request.start_us).max().unwrap_or(0) as f64
                / 1e6
        };
        let write_wait = longest(true);
        let read_wait = longest(false);
        let first_error = errors.first().map(|error| format!(" ({error:?})")).unwrap_or_default();
        let waits = format!(
            "{} errors{first_error}, longest write {write_wait:.2} s, longest read {read_wait:.2} s",
            errors.len()
        );
        let (is_met, figure) = match trial {
            Trial::WriterCrash
            | Trial::CoordinatorCrash
            | Trial::WriterPause
            | Trial::WriterCutOff
            | Trial::CoordinatorPause => {
                // The margin keeps out a batch that the victim took in the instant before it died.
                let seconds = seconds_to_resume(history, entry.start_us + 100_000) + 0.1;
                (
                    errors.is_empty()
                        && seconds.max(write_wait) <= FAILOVER_SECONDS
                        && read_wait <= FAILOVER_READ_SECONDS,
                    format!(
                        "writes resumed after {seconds:.2} s, of {FAILOVER_SECONDS} s allowed; {waits}"
                    ),
                )
            }
            Trial::RollingRestart | Trial::Leave => {
                (errors.is_empty() && write_wait.max(read_wait) <= 2.0, waits)
            }
            Trial::Upgrade => {
                let seconds = longest_pause(history, entry);
                (
                    seconds <= UPGRADE_SECONDS,
                    format!("writes paused for {seconds:.2} s, of {UPGRADE_SECONDS} s allowed"),
                )
            }
            Trial::Join => {
                let seconds = seconds_until_owning(history, entry, true);
                (
                    errors.is_empty() && seconds <= JOIN_SECONDS,
                    format!(
                        "it had a range after {seconds:.2} s, of {JOIN_SECONDS} s allowed; {waits}"
                    ),
                )
            }
            Trial::CannotPut => {
                let seconds = seconds_until_owning(history, entry, false);
                (
                    seconds <= CORDON_SECONDS,
                    format!(
                        "it had no range after {seconds:.2} s, of {CORDON_SECONDS} s allowed; {waits}"
                    ),
                )
            }
            Trial::CutLink | Trial::Uncallable => {
                let is_refused = |request: &&Entry| {
                    matches!(outcome(request).flatten(), Some(Failure::Status(..)))
                };
                let last_us = requests().filter(is_refused).map(|request| request.start_us).max();
                let seconds =
                    last_us.map_or(0.0, |last_us| (last_us - entry.start_us) as f64 / 1e6);
                (
                    seconds <= CUT_SECONDS,
                    format!("requests were refused for {seconds:.2} s, of {CUT_SECONDS} s allowed"),
                )
            }
            Trial::FailingStore => {
                let seen = statuses(history).filter(|(other, _)| is_during(other));
                let databases =
                    seen.flat_map(|(_, status)| &status.epochs).flat_map(|epoch| &epoch.databases);
                let leases: BTreeSet<_> = databases
                    .filter_map(|database| Some((&database.id, database.token?)))
                    .collect();
                let lost =
                    leases.len() - leases.iter().map(|(id, _)| id).collect::<BTreeSet<_>>().len();
                (lost == 0 && !leases.is_empty(), format!("{lost} leases lost, {waits}"))
            }
            Trial::Outage => {
                let seconds = seconds_to_resume(history, entry.end_us);
                (seconds.is_finite(), format!("writes resumed {seconds:.2} s after it ended"))
            }
        };
        if !is_met {
            report.flag(Violation::SlowRecovery, entry, format_args!("{trial:?}: {figure}"));
        }
        report.figures.push(format!("{trial:?}: {figure}"));
    }
}
