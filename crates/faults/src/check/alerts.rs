//! An alert fires soon after its condition begins, stays for as long as that holds, and goes soon after it ends.

use std::collections::BTreeSet;

use super::{Report, Violation, time_of_day};
use crate::history::{Entry, Event};

/// A new rule takes 15 s to be known, an interval to run and its `for` to fire, and records that end leave their window.
/// After an outage, an ending also waits up to 60 s for senders. Time under a fault does not count.
const CHANGED_WITHIN_US: i64 = 100_000_000;

/// The time between these that was free of faults, which are in order of their starts.
fn calm_us(faults: &[&Entry], since_us: i64, now_us: i64) -> i64 {
    let mut calm_us = now_us - since_us;
    let mut counted_us = since_us;
    for fault in faults {
        let end_us = fault.end_us.min(now_us);
        calm_us -= (end_us - fault.start_us.max(counted_us)).max(0);
        counted_us = counted_us.max(end_us);
    }
    calm_us
}

pub fn check(history: &[Entry], report: &mut Report) {
    let polls: Vec<(&Entry, &BTreeSet<u64>)> =
        Vec::from_iter(history.iter().filter_map(|entry| match &entry.event {
            Event::Firing(ids) => Some((entry, ids)),
            _ => None,
        }));
    let mut faults =
        Vec::from_iter(history.iter().filter(|it| matches!(it.event, Event::Fault(_))));
    faults.sort_by_key(|fault| fault.start_us);
    let mut conditions = 0;
    let mut slowest_firing_us = 0;
    let mut slowest_ending_us = 0;
    for condition in history {
        let Event::Condition { id, rule } = &condition.event else { continue };
        conditions += 1;
        let began_us = condition.start_us;
        let ended_us = condition.end_us;
        let name = format!(
            "{rule} for condition {id}, which held from {} to {},",
            time_of_day(began_us),
            time_of_day(ended_us)
        );
        let held = polls.iter().filter(|(poll, _)| (began_us..ended_us).contains(&poll.end_us));
        let mut held = held.map(|(poll, ids)| (*poll, ids.contains(id)));
        let awaited = held.by_ref().take_while(|(_, is_firing)| !is_firing).last();
        if let Some((poll, _)) = awaited {
            let waited_us = calm_us(&faults, began_us, poll.start_us);
            slowest_firing_us = slowest_firing_us.max(waited_us);
            if waited_us > CHANGED_WITHIN_US {
                report.flag(Violation::AlertMissed, poll, format_args!("{name} has not fired"));
            }
        }
        if let Some((poll, _)) = held.find(|(_, is_firing)| !is_firing) {
            report.flag(Violation::AlertDropped, poll, format_args!("{name} is gone"));
        }
        if let Some((poll, _)) = polls.iter().rfind(|(_, ids)| ids.contains(id)) {
            let waited_us = calm_us(&faults, ended_us, poll.start_us);
            slowest_ending_us = slowest_ending_us.max(waited_us);
            if waited_us > CHANGED_WITHIN_US {
                report.flag(Violation::AlertLingered, poll, format_args!("{name} still fires"));
            }
        }
    }
    if !polls.is_empty() {
        let renames = history.iter().filter(|it| matches!(it.event, Event::Rename)).count();
        let figure = format!(
            "alerts: {conditions} conditions and {renames} rule files; faults apart, the slowest fired after {} s and resolved after {} s",
            slowest_firing_us / 1_000_000,
            slowest_ending_us / 1_000_000
        );
        if polls.iter().all(|(_, ids)| ids.is_empty()) {
            report.flag(Violation::Vacuous, &history[0], &figure);
        }
        report.figures.push(figure);
    }
}
