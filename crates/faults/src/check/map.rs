//! The map only moves forward, its epochs never change, and it does not follow a wrong clock.

use std::collections::BTreeMap;

use super::{CLOCK_MARGIN_MS, Report, Retention, Violation};
use crate::history::{Entry, Epoch, Event, Settings, Status};

/// The horizon is rounded up to this.
const ALIGNMENT_MS: i64 = 15_000;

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

pub fn check(history: &[Entry], settings: &Settings, report: &mut Report) {
    let (mut newest_by_node, retention) = (BTreeMap::new(), Retention::new(history, settings));
    for (entry, status) in statuses(history) {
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
        let latest_ms = entry.end_us / 1000 + CLOCK_MARGIN_MS;
        let floor_lead_ms = status.floor / 1_000_000 - (latest_ms - retention.during_ms(entry));
        let horizon_lead_ms =
            status.horizon / 1_000_000 - (latest_ms + settings.max_future_ms + ALIGNMENT_MS);
        if floor_lead_ms > 0 || horizon_lead_ms > 0 {
            let evidence = format_args!(
                "the floor is {floor_lead_ms} ms too high and the horizon {horizon_lead_ms} ms"
            );
            report.flag(Violation::ClockFollowed, entry, evidence);
        }
    }

    let mut by_generation: Vec<_> = statuses(history).collect();
    by_generation.sort_by_key(|(_, status)| status.generation);
    let (mut shapes, mut tokens) = (BTreeMap::new(), BTreeMap::new());
    for (index, &(entry, status)) in by_generation.iter().enumerate() {
        let before = by_generation[index.saturating_sub(1)].1;
        let generations = format!("generation {} to {}", before.generation, status.generation);
        if status.horizon < before.horizon || status.floor < before.floor {
            report.flag(
                Violation::MapWentBack,
                entry,
                format_args!("the horizon or floor fell from {generations}"),
            );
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
    if let Some((_, last)) = by_generation.last() {
        let (generation, seen, expired) =
            (last.generation, shapes.len(), shapes.len() - last.epochs.len());
        report.figures.push(format!(
            "map: generation {generation}, {seen} epochs, {expired} of them expired"
        ));
    }
}
