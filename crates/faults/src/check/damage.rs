//! What a damaged bucket excuses, and whether `fsck` agrees with the queries about it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::map::statuses;
use super::service::outcome;
use super::{Report, Violation};
use crate::history::{Entry, Event, Failure, Loss, Signal, Status, names};

/// A round ends when one node answers again. Others may have an older map.
const LINGERING_US: i64 = 5_000_000;
const SECOND_US: i64 = 1_000_000;

pub struct Damages<'a> {
    rounds: Vec<(&'a Entry, &'a [String])>,
    losses: Vec<(&'a Entry, &'a Loss)>,
    /// The start of the second in which each damaged object was first written.
    written_us: BTreeMap<&'a str, i64>,
    spares: Vec<&'a Entry>,
    maps: Vec<(&'a Entry, &'a Status)>,
}

impl<'a> Damages<'a> {
    pub fn new(history: &'a [Entry]) -> Self {
        let (mut rounds, mut losses) = (Vec::new(), Vec::new());
        let (mut written_us, mut spares) = (BTreeMap::new(), Vec::new());
        for entry in history {
            match &entry.event {
                Event::Written(times_ms) => times_ms.iter().for_each(|(object, time_ms)| {
                    written_us.entry(object.as_str()).or_insert(time_ms / 1000 * SECOND_US);
                }),
                Event::SpareRestored => spares.push(entry),
                Event::Damage(objects) => rounds.push((entry, &objects[..])),
                Event::AcceptLoss { losses: all, .. } => {
                    losses.extend(all.iter().map(|it| (entry, it)))
                }
                _ => {}
            }
        }
        Self { rounds, losses, written_us, spares, maps: statuses(history).collect() }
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

    /// Whether a sample of `time_ms`, which became durable within `stored_us`, can be in an object that its database was
    /// opened without before the entry ended: a slot that was written then, or a file that was written later.
    pub fn may_hide(&self, entry: &Entry, time_ms: i64, stored_us: &Range<i64>) -> bool {
        self.rounds_between(entry.start_us, entry.end_us).any(|(round, objects)| {
            objects.iter().any(|object| {
                let Some(&written_us) = self.written_us.get(object.as_str()) else { return false };
                let is_its_own: &dyn Fn(&str) -> bool =
                    match object.split('/').collect::<Vec<_>>()[..] {
                        ["writer", _, "log", ..] if written_us <= stored_us.end => &|_| true,
                        ["db", database, "segments", _] => &move |id| id == database,
                        _ => return false,
                    };
                stored_us.start < written_us + SECOND_US
                    && self.taken_over(round, time_ms).any(is_its_own)
            })
        })
    }

    /// The databases for this time that got a new token in the round.
    fn taken_over(&self, round: &Entry, time_ms: i64) -> impl Iterator<Item = &'a str> {
        let tokens = move |status: &'a Status| {
            let epoch = status.epochs.iter().rfind(|it| it.start <= Some(time_ms * 1_000_000));
            let databases = epoch.into_iter().flat_map(|epoch| &epoch.databases);
            databases.filter_map(|database| Some((database.id.as_str(), database.token?)))
        };
        let earlier = self.maps.iter().filter(|(shown, _)| shown.end_us < round.start_us);
        // A token is the generation of the map that granted it.
        let known = earlier.map(|(_, status)| status.generation).max().unwrap_or(0);
        let during = round.start_us..round.end_us + LINGERING_US;
        let later = self.maps.iter().filter(move |(shown, _)| during.contains(&shown.end_us));
        let granted = later.flat_map(move |(_, status)| tokens(status));
        granted.filter(move |(_, token)| *token > known).map(|(id, _)| id)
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
            problems.retain(|problem| !problem.contains("has no spare map"));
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
