//! The map only moves forward, its epochs never change, and it does not follow a wrong clock.

use std::collections::{BTreeMap, BTreeSet};

use super::{CLOCK_MARGIN_MS, Damages, Report, Retention, Violation};
use crate::history::{Entry, Epoch, Event, Settings, Status};

/// The horizon is rounded up to this.
const ALIGNMENT_MS: i64 = 15_000;
/// A spare map that is put in the map's place has its horizon this much further ahead.
const SPARE_LEAD_MS: i64 = 60_000;

/// The floor moves with each write of the map, and a fault may hold that up for this long after its end.
const FLOOR_LAG_US: i64 = 20_000_000;

/// How far the floor may be behind. It stands still in a fault, and then takes as long again to catch up.
fn longest_lag_us(faults: &[&Entry], now_us: i64) -> i64 {
    let mut lag_us = 0;
    let mut since_us = 0;
    for fault in faults.iter().filter(|fault| fault.start_us < now_us) {
        let start_us = fault.start_us.max(since_us);
        let end_us = now_us.min(fault.end_us + FLOOR_LAG_US);
        lag_us = (lag_us - (start_us - since_us)).max(0) + (end_us - start_us).max(0);
        since_us = end_us.max(start_us);
    }
    FLOOR_LAG_US + (lag_us - (now_us - since_us)).max(0)
}

/// The furthest that the horizon may be when the entry ends.
pub fn latest_horizon_ms(entry: &Entry, settings: &Settings, damages: &Damages) -> i64 {
    let cures = damages.cures_by_spare().filter(|cure| cure.start < entry.end_us);
    let lifts_ms = cures.map(|cure| SPARE_LEAD_MS - (entry.start_us - cure.end).max(0) / 1000);
    let lead_ms = settings.max_future_ms + ALIGNMENT_MS + lifts_ms.fold(0, i64::max);
    entry.end_us / 1000 + CLOCK_MARGIN_MS + lead_ms
}

pub fn statuses(history: &[Entry]) -> impl Iterator<Item = (&Entry, &Status)> {
    history.iter().filter_map(|entry| match &entry.event {
        Event::Status(status) => Some((entry, status)),
        _ => None,
    })
}

fn shape(epoch: &Epoch) -> (Option<i64>, Vec<(&str, u64)>) {
    (
        epoch.start,
        epoch.databases.iter().map(|database| (database.id.as_str(), database.first_key)).collect(),
    )
}

pub fn check(history: &[Entry], settings: &Settings, damages: &Damages, report: &mut Report) {
    let retention = Retention::new(history, settings);
    let shown = Vec::from_iter(statuses(history));
    let is_fault = |entry: &&Entry| {
        matches!(entry.event, Event::Fault(_) | Event::Trial(_) | Event::Damage(_))
    };
    let mut faults = Vec::from_iter(history.iter().filter(is_fault));
    faults.sort_by_key(|fault| fault.start_us);
    for &(entry, status) in &shown {
        let lag_us = entry.start_us - settings.retention_ms * 1000 - status.floor / 1000;
        // Of a cluster that is only observed, the faults are unknown.
        if settings.memory_bytes.is_some() && lag_us > longest_lag_us(&faults, entry.start_us) {
            report.flag(
                Violation::Expired,
                entry,
                format_args!("the floor is {} s behind", lag_us / 1_000_000),
            );
        }
        let latest_ms = entry.end_us / 1000 + CLOCK_MARGIN_MS;
        let floor_lead_ms = status.floor / 1_000_000 - (latest_ms - retention.during_ms(entry));
        let horizon_lead_ms =
            status.horizon / 1_000_000 - latest_horizon_ms(entry, settings, damages);
        if floor_lead_ms > 0 || horizon_lead_ms > 0 {
            let evidence = format_args!(
                "the floor is {floor_lead_ms} ms too high and the horizon {horizon_lead_ms} ms"
            );
            report.flag(Violation::ClockFollowed, entry, evidence);
        }
    }

    // An older map, or a spare, may take back the generation and the floor. Its epochs, horizon and tokens must carry on.
    let mut ordered = Vec::new();
    for era in shown.split(|(entry, _)| damages.have_map(entry.start_us, entry.end_us)) {
        let mut by_generation = era.to_vec();
        by_generation.sort_by_key(|(_, status)| status.generation);
        check_progress(era, &by_generation, report);
        ordered.extend(by_generation);
    }
    check_epochs(&ordered, report);
    if let Some((_, last)) = shown.iter().max_by_key(|(_, status)| status.generation) {
        let epochs = shown.iter().flat_map(|(_, status)| &status.epochs);
        let seen = BTreeSet::from_iter(epochs.map(|epoch| epoch.id)).len();
        let generation = last.generation;
        let expired = seen - last.epochs.len();
        report.figures.push(format!(
            "map: generation {generation}, {seen} epochs, {expired} of them expired"
        ));
    }
}

fn check_progress(
    shown: &[(&Entry, &Status)],
    by_generation: &[(&Entry, &Status)],
    report: &mut Report,
) {
    let mut newest_by_node = BTreeMap::new();
    for &(entry, status) in shown {
        let newest = newest_by_node.entry(entry.node).or_insert((entry.end_us, status.generation));
        if status.generation > newest.1 {
            *newest = (entry.end_us, status.generation);
        } else if status.generation < newest.1 && newest.0 < entry.start_us {
            report.flag(
                Violation::MapWentBack,
                entry,
                format_args!("generation {} after {}", status.generation, newest.1),
            );
        }
    }

    for (&(_, before), &(entry, status)) in by_generation.iter().zip(by_generation.iter().skip(1)) {
        if status.floor < before.floor {
            let from = before.generation;
            let to = status.generation;
            let evidence = format_args!("the floor fell from generation {from} to {to}");
            report.flag(Violation::MapWentBack, entry, evidence);
        }
    }
}

fn check_epochs(ordered: &[(&Entry, &Status)], report: &mut Report) {
    let mut shapes = BTreeMap::new();
    let mut tokens = BTreeMap::new();
    for (index, &(entry, status)) in ordered.iter().enumerate() {
        let before = ordered[index.saturating_sub(1)].1;
        let generations = format!("generation {} to {}", before.generation, status.generation);
        if status.horizon < before.horizon {
            let evidence = format_args!("the horizon fell from {generations}");
            report.flag(Violation::MapWentBack, entry, evidence);
        }
        for epoch in &status.epochs {
            let is_new = index > 0 && !shapes.contains_key(&epoch.id);
            let first = shapes.entry(epoch.id).or_insert_with(|| shape(epoch));
            // The oldest epoch that is left reaches back for ever.
            let is_same =
                first.1 == shape(epoch).1 && (first.0 == epoch.start || epoch.start.is_none());
            if !is_same || is_new && epoch.start < Some(before.horizon) {
                let evidence = format_args!(
                    "epoch {} altered the routing below the horizon from {generations}",
                    epoch.id
                );
                report.flag(Violation::EpochChanged, entry, evidence);
            }
            for (id, token) in
                epoch.databases.iter().filter_map(|database| Some((&database.id, database.token?)))
            {
                if tokens.insert(id, token) > Some(token) {
                    report.flag(
                        Violation::MapWentBack,
                        entry,
                        format_args!("{id}'s token fell from {generations}"),
                    );
                }
            }
        }
        for (position, epoch) in before.epochs.iter().enumerate() {
            let end =
                before.epochs.get(position + 1).and_then(|next| next.start).unwrap_or(i64::MAX);
            if end > status.floor && status.epochs.iter().all(|other| other.id != epoch.id) {
                report.flag(
                    Violation::EpochChanged,
                    entry,
                    format_args!("epoch {} vanished from {generations}", epoch.id),
                );
            }
        }
    }
}
