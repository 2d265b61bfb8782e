//! What a damaged bucket excuses, and whether `fsck` agrees with the queries about it.

use std::collections::BTreeSet;
use std::ops::Range;

use super::service::outcome;
use super::{Report, Violation};
use crate::history::{Entry, Event, Failure, Loss, Signal, names};

/// A round ends when one node answers again. Others may have an older map.
const LINGERING_US: i64 = 5_000_000;

pub struct Damages<'a> {
    rounds: Vec<(&'a Entry, &'a [String])>,
    losses: Vec<(&'a Entry, &'a Loss)>,
    spares: Vec<&'a Entry>,
}

impl<'a> Damages<'a> {
    pub fn new(history: &'a [Entry]) -> Self {
        let mut rounds = Vec::new();
        let mut losses = Vec::new();
        let mut spares = Vec::new();
        for entry in history {
            match &entry.event {
                Event::SpareRestored => spares.push(entry),
                Event::Damage(objects) => rounds.push((entry, &objects[..])),
                Event::AcceptLoss { losses: all, .. } => {
                    losses.extend(all.iter().map(|it| (entry, it)))
                }
                _ => {}
            }
        }
        Self { rounds, losses, spares }
    }

    fn rounds_between(
        &self,
        start_us: i64,
        end_us: i64,
    ) -> impl Iterator<Item = (&'a Entry, &'a [String])> {
        self.rounds.iter().copied().filter(move |(round, _)| {
            round.start_us < end_us && start_us < round.end_us + LINGERING_US
        })
    }

    /// The objects that were damaged at some time between these.
    pub fn between(&self, start_us: i64, end_us: i64) -> impl Iterator<Item = &'a String> {
        self.rounds_between(start_us, end_us).flat_map(|(_, objects)| objects)
    }

    /// From each time that a spare was copied over the map to the end of its round.
    pub fn cures_by_spare(&self) -> impl Iterator<Item = Range<i64>> {
        self.spares.iter().filter_map(|spare| {
            let (round, _) = self.rounds_between(spare.start_us, spare.end_us).last()?;
            Some(spare.start_us..round.end_us)
        })
    }

    pub fn have_map(&self, start_us: i64, end_us: i64) -> bool {
        self.between(start_us, end_us).any(|object| object == "map")
    }

    /// Whether a text names an object that was damaged during the entry.
    pub fn are_named(&self, entry: &Entry, text: &str) -> bool {
        self.between(entry.start_us, entry.end_us).any(|object| names(text, object))
    }

    /// The end of the last command that began before `end_us`, and gave up records of this signal and time.
    pub fn given_up_us(&self, signal: Signal, time_ms: i64, end_us: i64) -> Option<i64> {
        let covering = self.losses.iter().filter(|(command, loss)| {
            command.start_us < end_us
                && loss.signal == signal
                && (loss.from_ms..=loss.to_ms).contains(&time_ms)
        });
        covering.map(|(command, _)| command.end_us).max()
    }
}

pub fn check(history: &[Entry], damages: &Damages, report: &mut Report) {
    let mut failures = Vec::new();
    for entry in history {
        if let Some(Failure::Status(_, text)) = outcome(entry).flatten() {
            let damaged = damages.between(entry.start_us, entry.end_us);
            failures.extend(damaged.filter(|it| names(text, it)).map(|object| (entry, object)));
        }
    }
    let commands =
        Vec::from_iter(history.iter().filter(|it| matches!(it.event, Event::AcceptLoss { .. })));
    for entry in history {
        let Event::Fsck { is_clean, output } = &entry.event else { continue };
        let mut problems = Vec::from_iter(output.lines().filter(|it| it.starts_with("problem: ")));
        if problems.is_empty() && !is_clean {
            problems.push(output);
        }
        // Nothing that is left gives the name of a deleted spare map.
        let mut damaged = damages.between(entry.start_us, entry.end_us);
        let was_deleted = |object| {
            history
                .iter()
                .any(|it| matches!(&it.event, Event::Deleted(all) if all.contains(object)))
        };
        if damaged.any(|object| object.starts_with("spare/") && was_deleted(object)) {
            problems.retain(|problem| !problem.contains("has no backup map"));
        }
        if let Some(problem) = problems.iter().find(|problem| !damages.are_named(entry, problem)) {
            report.flag(Violation::Damaged, entry, problem);
        }
        // Only the first `fsck` of a round is sure to come before its cure.
        let is_first = |(round, _): &(&Entry, _)| {
            let during =
                history.iter().filter(|it| (round.start_us..round.end_us).contains(&it.start_us));
            let mut runs = during.filter(|it| matches!(it.event, Event::Fsck { .. }));
            runs.next().is_some_and(|first| std::ptr::eq(first, entry))
        };
        if !damages.rounds.iter().any(is_first) {
            continue;
        }
        let named = |is_counted: &dyn Fn(&Entry) -> bool| {
            BTreeSet::from_iter(failures.iter().filter(|it| is_counted(it.0)).map(|it| it.1))
        };
        let before =
            named(&|it| (entry.start_us - LINGERING_US..entry.start_us).contains(&it.end_us));
        let after = named(&|it| (entry.end_us..entry.end_us + LINGERING_US).contains(&it.start_us));
        if let Some(object) = before.intersection(&after).find(|object| !names(output, object)) {
            let evidence = format_args!("requests named {object} before and after: {output}");
            report.flag(Violation::DamageUnseen, entry, evidence);
        }
    }
    if !damages.rounds.is_empty() {
        let needed = BTreeSet::from_iter(failures.iter().map(|(_, object)| object));
        report.figures.push(format!(
            "damage: {} objects in {} rounds; {} failures named {} of them; {} runs of accept-loss gave up {} ranges",
            damages.between(0, i64::MAX).count(),
            damages.rounds.len(),
            failures.len(),
            needed.len(),
            commands.len(),
            damages.losses.len(),
        ));
    }
}
