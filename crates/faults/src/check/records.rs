//! Durability, exactly once and explicit refusal.
//!
//! A record becomes visible at one instant, and stays so until retention. The history bounds that instant. It is after
//! the record was first sent, and after the start of any listing that lacks it. It is before the first acknowledgment,
//! and before the end of any listing that has it. Every answer must fit those bounds.

use std::collections::{BTreeMap, BTreeSet};

use super::map::{latest_horizon_ms, statuses};
use super::{CLOCK_MARGIN_MS, Damages, Report, Retention, Violation, time_of_day, whole_seconds};
use crate::history::{
    Answer, Entry, Event, Failure, Record, SERVICES, Selection, Settings, Signal,
};
use crate::series::{replicas, shift};

const NEVER: i64 = i64::MAX;
/// Records are hidden within seconds: a node that works on a query may have an older floor than the one that was asked.
const MAP_LAG_US: i64 = 10_000_000;
/// The floor lags after a stop, so without a floor from its node a refusal is required only this far past retention.
const LONGEST_STOP_MS: i64 = 600_000;

/// Samples with one series and time are the same record, whatever their values. For them the last part is 0.
type Identity = (Signal, u32, i64, u64);

fn identity(signal: Signal, record: &Record) -> Identity {
    (signal, record.stream, record.time_ms, if signal == Signal::Metrics { 0 } else { record.id })
}

fn identities(selection: &Selection, stream: u32) -> std::ops::RangeInclusive<Identity> {
    (selection.signal, stream, selection.after_ms + 1, 0)
        ..=(selection.signal, stream, selection.until_ms, u64::MAX)
}

fn is_sought(selection: &Selection, identity: &Identity) -> bool {
    selection.id.is_none_or(|id| id == identity.3)
}

struct Fate {
    /// Each value, and the start of the first request with it that may have stored it.
    offers: BTreeMap<u64, i64>,
    /// The value that was acknowledged or read.
    stored_id: Option<u64>,
    acknowledged_us: i64,
    /// The start and end of each request that was acknowledged with it.
    acknowledgments: Vec<(i64, i64)>,
    first_seen_us: i64,
    last_seen_us: i64,
    last_absent_us: i64,
}

impl Fate {
    fn new() -> Self {
        let offers = BTreeMap::new();
        Self {
            offers,
            stored_id: None,
            acknowledged_us: NEVER,
            acknowledgments: Vec::new(),
            first_seen_us: NEVER,
            last_seen_us: 0,
            last_absent_us: 0,
        }
    }

    fn visible_by_us(&self) -> i64 {
        self.acknowledged_us.min(self.first_seen_us)
    }

    fn invisible_until_us(&self) -> i64 {
        self.offers.values().copied().min().unwrap_or(NEVER).max(self.last_absent_us)
    }

    /// Whether an operator may have given it up before the entry ended, and nobody had it acknowledged again before that began.
    fn may_be_gone(&self, identity: &Identity, entry: &Entry, damages: &Damages) -> bool {
        damages.given_up_us(identity.0, identity.2, entry.end_us).is_some_and(|given_up_us| {
            let is_renewal =
                |&(start_us, end_us): &_| start_us > given_up_us && end_us < entry.start_us;
            self.offers.values().any(|sent_us| *sent_us < given_up_us)
                && !self.acknowledgments.iter().any(is_renewal)
        })
    }

    /// A sample that has been given up may get another value.
    fn may_change(&self, identity: &Identity, damages: &Damages) -> bool {
        let given_up_us = damages.given_up_us(identity.0, identity.2, NEVER);
        self.offers.values().any(|sent_us| Some(*sent_us) < given_up_us)
    }

    fn settle(
        &mut self,
        signal: Signal,
        record: &Record,
        entry: &Entry,
        damages: &Damages,
        report: &mut Report,
    ) {
        if self.may_change(&identity(signal, record), damages) {
            return;
        }
        let stored_id = *self.stored_id.get_or_insert(record.id);
        if stored_id != record.id {
            report.flag(
                Violation::Overwritten,
                entry,
                format_args!("{record:?} also has the value {stored_id}"),
            );
        }
    }
}

struct Ledger<'a> {
    settings: &'a Settings,
    damages: &'a Damages<'a>,
    retention: Retention,
    fates: BTreeMap<Identity, Fate>,
    /// When each value of each record was first sent, even if it was then refused.
    attempts: BTreeMap<Identity, BTreeMap<u64, i64>>,
    /// How many times a line may count, by its id, where that can be more than once.
    allowances: BTreeMap<u64, u64>,
    /// The floors that each node showed, by when it had.
    floors_ms: BTreeMap<(Option<usize>, i64), i64>,
    report: &'a mut Report,
}

/// A reply that refused some of these records without saying which, and so stored `stored` of the others.
struct Doubt<'a> {
    entry: &'a Entry,
    signal: Signal,
    records: Vec<&'a Record>,
    stored: u64,
}

pub fn check(history: &[Entry], settings: &Settings, damages: &Damages, report: &mut Report) {
    let writes = || {
        history.iter().filter_map(|entry| match &entry.event {
            Event::Write { reply: Err(Failure::Unreachable), .. } => None,
            Event::Write { signal, records, reply } => Some((entry, *signal, records, reply)),
            _ => None,
        })
    };
    let upgrade = history.iter().find(|it| matches!(it.event, Event::Upgrade));
    let was_later = history.iter().any(|it| matches!(it.event, Event::OldFormat(2..)));
    // What format 1 stored is a repeat of every copy. Other lines count as under one version.
    let is_of_format_1 = |request: &Entry| {
        !was_later && upgrade.is_some_and(|upgrade| upgrade.start_us > request.start_us)
    };
    let lines = writes()
        .filter(|write| write.1 == Signal::Logs && !is_of_format_1(write.0))
        .map(|(_, _, records, _)| &records[..]);
    let floors = statuses(history)
        .map(|(entry, status)| ((entry.node, entry.end_us), status.floor / 1_000_000));
    let mut ledger = Ledger {
        settings,
        damages,
        retention: Retention::new(history, settings),
        fates: BTreeMap::new(),
        attempts: BTreeMap::new(),
        allowances: whole_seconds::allowances(lines),
        floors_ms: floors.collect(),
        report,
    };
    for (entry, signal, records, _) in writes() {
        for record in records {
            keep_earliest(
                ledger.attempts.entry(identity(signal, record)).or_default(),
                record.id,
                entry.start_us,
            );
        }
    }
    let tails: Vec<_> = history.iter().filter_map(|entry| ledger.tail_as_listing(entry)).collect();
    ledger.report.figures.push(format!("{} live tails checked", tails.len()));
    let answers = || {
        history.iter().chain(&tails).filter_map(|entry| match &entry.event {
            Event::Read { selection, query, reply: Ok(answer) } => {
                Some((entry, selection, query, answer))
            }
            _ => None,
        })
    };
    let listings = || {
        answers().filter_map(|(entry, selection, query, answer)| match answer {
            Answer::Listing(records) => Some((entry, selection, query, records)),
            _ => None,
        })
    };
    let doubts: Vec<_> = writes()
        .filter_map(|(entry, signal, records, reply)| ledger.write(entry, signal, records, reply))
        .collect();
    listings().for_each(|(entry, selection, query, records)| {
        ledger.note_present(entry, selection, query, records)
    });
    listings().for_each(|(entry, selection, query, records)| {
        ledger.note_absent(entry, selection, query, records)
    });
    answers().for_each(|(entry, selection, query, answer)| {
        ledger.check_totals(entry, selection, query, answer)
    });
    doubts.iter().for_each(|doubt| ledger.resolve(doubt));
    ledger.check_copies(history);
    for signal in Signal::ALL {
        let fates = || {
            ledger.fates.iter().filter(|(identity, _)| identity.0 == signal).map(|(_, fate)| fate)
        };
        let acknowledged = fates().filter(|fate| fate.acknowledged_us != NEVER).count();
        let seen = fates().filter(|fate| fate.first_seen_us != NEVER).count();
        let answered = answers().filter(|(_, selection, ..)| selection.signal == signal).count();
        let sent = fates().count();
        let figure = format!(
            "{signal:?}: {sent} sent, {acknowledged} acknowledged, {seen} listed, {answered} answers checked"
        );
        if acknowledged == 0 || answered == 0 {
            ledger.report.flag(Violation::Vacuous, &history[0], &figure);
        }
        ledger.report.figures.push(figure);
    }
}

fn keep_earliest(times: &mut BTreeMap<u64, i64>, id: u64, time_us: i64) {
    let earliest = times.entry(id).or_insert(time_us);
    *earliest = time_us.min(*earliest);
}

/// As a reply counts them, with every copy of a line and each replica's sample.
fn weight(signal: Signal, records: &[&Record]) -> u64 {
    let weight = |record: &&Record| match signal {
        Signal::Metrics => replicas(record.stream).len().max(1) as u64,
        _ => signal.copies(record.id),
    };
    records.iter().map(weight).sum()
}

impl Ledger<'_> {
    /// The floor that the entry's node had shown this long before the entry began.
    fn floor_ms(&self, entry: &Entry, lag_us: i64) -> i64 {
        // The map's spare has an older floor.
        if self.damages.have_map(entry.start_us, entry.end_us) {
            return i64::MIN;
        }
        let shown = self
            .floors_ms
            .range((entry.node, 0)..(entry.node, entry.start_us - lag_us))
            .next_back();
        shown.map_or(i64::MIN, |(_, floor_ms)| *floor_ms)
    }

    fn allowance(&self, id: u64) -> u64 {
        self.allowances.get(&id).copied().unwrap_or(1)
    }

    /// A tail's last look began after the lines of its earlier looks were sent. So all its lines together are a listing
    /// that began no sooner.
    fn tail_as_listing(&self, entry: &Entry) -> Option<Entry> {
        let Event::Tail { selection, looks } = &entry.event else { return None };
        let (_, earlier) = looks.split_last()?;
        let sent_us = earlier
            .iter()
            .flatten()
            .filter_map(|line| self.attempts.get(&identity(Signal::Logs, line))?.get(&line.id));
        let query =
            format!("a tail of {:?} opened at {}", selection.scope, time_of_day(entry.start_us));
        let event = Event::Read {
            selection: *selection,
            query,
            reply: Ok(Answer::Listing(looks.concat())),
        };
        Some(Entry { start_us: sent_us.copied().fold(entry.start_us, i64::max), event, ..*entry })
    }

    fn write<'e>(
        &mut self,
        entry: &'e Entry,
        signal: Signal,
        records: &'e [Record],
        reply: &Result<(u64, String), Failure>,
    ) -> Option<Doubt<'e>> {
        let Settings { retention_ms, max_future_ms, .. } = *self.settings;
        let start_ms = entry.start_us / 1000;
        let timely = self.retention.kept_from_ms(entry)..start_ms + max_future_ms - CLOCK_MARGIN_MS;
        let tolerable = self.floor_ms(entry, 0).max(start_ms - retention_ms - LONGEST_STOP_MS)
            ..latest_horizon_ms(entry, self.settings, self.damages);
        let has_rival = |record: &Record| {
            let mut values = self.attempts[&identity(signal, record)].iter();
            values.any(|(id, sent_us)| *id != record.id && *sent_us < entry.end_us)
        };
        let (storable, hopeless): (Vec<&Record>, Vec<_>) =
            records.iter().partition(|record| tolerable.contains(&record.time_ms));
        let Ok((refused, reason)) = reply else {
            storable.iter().for_each(|record| self.offer(entry, signal, record));
            return None;
        };
        // Outside, nobody knows which records belong to a database that does not open.
        let meets_damage = self.damages.are_named(entry, reason);
        let (mut accepted, mut doubtful): (Vec<&Record>, Vec<_>) =
            storable.into_iter().partition(|record| {
                timely.contains(&record.time_ms) && !has_rival(record) && !meets_damage
            });
        let least = weight(signal, &hopeless);
        let most = weight(signal, &hopeless) + weight(signal, &doubtful);
        if *refused < least {
            self.report.flag(
                Violation::MissingRefusal,
                entry,
                format_args!("{signal:?} {hopeless:?} got {reason:?}"),
            );
        } else if *refused > most {
            self.report.flag(
                Violation::UndueRefusal,
                entry,
                format_args!("at most {most} were due: {reason}"),
            );
            doubtful.append(&mut accepted);
        } else if *refused == least {
            accepted.append(&mut doubtful);
        } else if *refused == most {
            // A conflict is refused only once the original is durable, so it vouches for the original.
            for record in doubtful
                .drain(..)
                .filter(|record| timely.contains(&record.time_ms) && !meets_damage)
            {
                let fate = self.fates.entry(identity(signal, record)).or_insert_with(Fate::new);
                fate.acknowledged_us = fate.acknowledged_us.min(entry.end_us);
            }
        }
        for record in accepted {
            self.offer(entry, signal, record);
            let fate = self.fates.get_mut(&identity(signal, record))?;
            fate.acknowledged_us = fate.acknowledged_us.min(entry.end_us);
            fate.acknowledgments.push((entry.start_us, entry.end_us));
            fate.settle(signal, record, entry, self.damages, self.report);
        }
        doubtful.iter().for_each(|record| self.offer(entry, signal, record));
        let stored = most.checked_sub(*refused).filter(|_| !doubtful.is_empty())?;
        Some(Doubt { entry, signal, records: doubtful, stored })
    }

    fn offer(&mut self, entry: &Entry, signal: Signal, record: &Record) {
        let fate = self.fates.entry(identity(signal, record)).or_insert_with(Fate::new);
        keep_earliest(&mut fate.offers, record.id, entry.start_us);
    }

    fn note_present(
        &mut self,
        entry: &Entry,
        selection: &Selection,
        query: &str,
        listing: &[Record],
    ) {
        let mut listing = listing.to_vec();
        listing.sort_unstable();
        let kept_from_ms = self.retention.kept_from_ms(entry);
        for copies in listing.chunk_by(|a, b| a == b) {
            let record = &copies[0];
            let identity = identity(selection.signal, &copies[0]);
            let allowance = self.allowance(record.id);
            if record.time_ms < self.floor_ms(entry, MAP_LAG_US) {
                self.report.flag(Violation::Expired, entry, format_args!("{record:?} in {query}"));
            }
            let is_covered = is_sought(selection, &identity)
                && selection
                    .scope
                    .streams()
                    .any(|stream| identities(selection, stream).contains(&identity));
            let was_offered = |fate: &&mut Fate| {
                fate.offers.get(&record.id).is_some_and(|sent_us| *sent_us < entry.end_us)
            };
            let Some(fate) =
                self.fates.get_mut(&identity).filter(was_offered).filter(|_| is_covered)
            else {
                self.report.flag(Violation::Phantom, entry, format_args!("{record:?} in {query}"));
                continue;
            };
            fate.first_seen_us = fate.first_seen_us.min(entry.end_us);
            fate.last_seen_us = fate.last_seen_us.max(entry.start_us);
            fate.settle(selection.signal, record, entry, self.damages, self.report);
            let found = copies.len() as u64;
            let sent = selection.signal.copies(record.id);
            if found > sent * allowance || found < sent && record.time_ms >= kept_from_ms {
                let violation = if found > sent { Violation::Doubled } else { Violation::Lost };
                self.report.flag(
                    violation,
                    entry,
                    format_args!("{found} of {record:?}, not {sent}, in {query}"),
                );
            }
        }
    }

    fn note_absent(
        &mut self,
        entry: &Entry,
        selection: &Selection,
        query: &str,
        listing: &[Record],
    ) {
        let mut listed: Vec<_> =
            listing.iter().map(|record| identity(selection.signal, record)).collect();
        listed.sort_unstable();
        let kept_from_ms = self.retention.kept_from_ms(entry);
        let mut missing = BTreeMap::<Violation, (usize, String)>::new();
        for stream in selection.scope.streams() {
            for (identity, fate) in self.fates.range_mut(identities(selection, stream)) {
                if identity.2 < kept_from_ms
                    || !is_sought(selection, identity)
                    || listed.binary_search(identity).is_ok()
                    || fate.may_be_gone(identity, entry, self.damages)
                {
                    continue;
                }
                if entry.start_us <= fate.visible_by_us() {
                    fate.last_absent_us = fate.last_absent_us.max(entry.start_us);
                    continue;
                }
                let violation = match (
                    fate.acknowledged_us < entry.start_us,
                    fate.last_seen_us > entry.start_us,
                ) {
                    (true, true) => Violation::Stale,
                    (true, false) => Violation::Lost,
                    (false, _) => Violation::Flickered,
                };
                let example =
                    || (0, format!("{identity:?}, there by {}", time_of_day(fate.visible_by_us())));
                missing.entry(violation).or_insert_with(example).0 += 1;
            }
        }
        for (violation, (count, example)) in missing {
            let evidence = format_args!(
                "{count} missing and {} listed, such as {example}, in {query}",
                listing.len()
            );
            self.report.flag(violation, entry, evidence);
        }
    }

    fn covered(
        &self,
        selection: &Selection,
        stream: u32,
    ) -> impl Iterator<Item = (&Identity, &Fate)> {
        self.fates
            .range(identities(selection, stream))
            .filter(|(identity, _)| is_sought(selection, identity))
    }

    fn is_owed(&self, read: &Entry, identity: &Identity, fate: &Fate) -> bool {
        fate.visible_by_us() < read.start_us
            && identity.2 >= self.retention.kept_from_ms(read)
            && !fate.may_be_gone(identity, read, self.damages)
    }

    /// A copy may have more than any node had shown by then, so what it lists says nothing of them.
    fn check_copies(&mut self, history: &[Entry]) {
        let mut copied_us = BTreeSet::new();
        for entry in history {
            let Event::ColdRead { selection, query, reply } = &entry.event else { continue };
            copied_us.insert(entry.start_us);
            let problem = match reply {
                Ok(Answer::Listing(records)) => {
                    let listed = records.iter().map(|record| identity(selection.signal, record));
                    let listed = BTreeSet::from_iter(listed);
                    let mut covered =
                        selection.scope.streams().flat_map(|it| self.covered(selection, it));
                    let missing = covered.find(|(identity, fate)| {
                        self.is_owed(entry, identity, fate) && !listed.contains(identity)
                    });
                    missing.map(|(identity, _)| format!("{identity:?} is missing"))
                }
                other => Some(format!("{other:?}")),
            };
            if let Some(problem) = problem {
                self.report.flag(
                    Violation::NotInBucket,
                    entry,
                    format_args!("{problem} in {query}"),
                );
            }
        }
        self.report.figures.push(format!("{} copies of the bucket audited", copied_us.len()));
    }

    /// `name` gives what the look-up would list for a record of that stream and time.
    fn check_look_up(
        &mut self,
        entry: &Entry,
        selection: &Selection,
        query: &str,
        named: BTreeSet<i64>,
        name: fn(u32, i64) -> Option<i64>,
    ) {
        let names = |selection: &Selection, counts: &dyn Fn(&Identity, &Fate) -> bool| {
            let covered =
                selection.scope.streams().flat_map(|stream| self.covered(selection, stream));
            let counted = covered.filter(|(identity, fate)| counts(identity, fate));
            counted
                .filter_map(|(identity, _)| name(identity.1, identity.2))
                .collect::<BTreeSet<_>>()
        };
        let owed = names(selection, &|identity, fate| self.is_owed(entry, identity, fate));
        let asked = Selection {
            after_ms: selection.after_ms - 1,
            until_ms: selection.until_ms + 1000,
            ..*selection
        };
        let possible = names(&asked, &|_, fate| fate.invisible_until_us() < entry.end_us);
        let missing = &owed - &named;
        let invented = &named - &possible;
        if !missing.is_empty() {
            self.report.flag(
                Violation::PartialLookUp,
                entry,
                format_args!("{missing:?} missing in {query}"),
            );
        }
        if !invented.is_empty() && selection.signal != Signal::Traces {
            self.report.flag(
                Violation::PhantomLookUp,
                entry,
                format_args!("{invented:?} in {query}"),
            );
        }
    }

    fn check_totals(&mut self, entry: &Entry, selection: &Selection, query: &str, answer: &Answer) {
        let (totals, is_sum) = match answer {
            Answer::Listing(_) => return,
            Answer::Streams(named) => {
                let named = named.iter().copied().map(i64::from).collect();
                return self.check_look_up(entry, selection, query, named, |stream, _| {
                    Some(stream.into())
                });
            }
            Answer::Shifts(named) => {
                return self.check_look_up(
                    entry,
                    selection,
                    query,
                    named.iter().copied().collect(),
                    shift,
                );
            }
            Answer::Counts(totals) => (totals, false),
            Answer::Sums(totals) => (totals, true),
        };
        // For each group: the least possible, the answer, and the most possible.
        let mut groups = BTreeMap::<u32, [u64; 3]>::new();
        let floor_ms = self.floor_ms(entry, MAP_LAG_US);
        totals.iter().for_each(|(group, total)| groups.entry(*group).or_default()[1] += total);
        for stream in selection.scope.streams() {
            let [least, _, most] =
                groups.entry(if is_sum { stream % SERVICES } else { stream }).or_default();
            for (identity, fate) in self.covered(selection, stream) {
                let ids = || {
                    fate.offers
                        .keys()
                        .filter(|id| fate.stored_id.is_none_or(|stored| stored == **id))
                };
                let amounts =
                    || ids().map(|id| selection.signal.copies(*id) * if is_sum { *id } else { 1 });
                if self.is_owed(entry, identity, fate) {
                    *least += amounts().min().unwrap_or(0);
                }
                if fate.invisible_until_us() < entry.end_us && identity.2 >= floor_ms {
                    *most += amounts().max().unwrap_or(0) * self.allowance(identity.3);
                }
            }
        }
        let mut wrong = groups.iter().filter(|(_, bounds)| !bounds.is_sorted());
        if let Some((group, [least, total, most])) = wrong.next() {
            let others = wrong.count();
            let until_ms = selection.until_ms;
            let evidence = format!(
                "group {group} has {total}, not {least} to {most}, and {others} more are wrong"
            );
            self.report.flag(
                Violation::WrongTotal,
                entry,
                format_args!("{evidence}, at {until_ms} in {query}"),
            );
        }
    }

    /// What a reply did not count as refused must have been stored.
    fn resolve(&mut self, doubt: &Doubt) {
        let may_be_stored = |record: &&Record| {
            let fate = &self.fates[&identity(doubt.signal, record)];
            fate.last_absent_us < doubt.entry.end_us
                && fate.stored_id.is_none_or(|id| id == record.id)
        };
        let candidates: Vec<_> = doubt.records.iter().copied().filter(may_be_stored).collect();
        let found = weight(doubt.signal, &candidates);
        let stored = doubt.stored;
        if found < stored {
            let evidence = format_args!(
                "{stored} of {:?} were not refused, but only {found} are stored",
                doubt.records
            );
            self.report.flag(Violation::Lost, doubt.entry, evidence);
        }
    }
}
