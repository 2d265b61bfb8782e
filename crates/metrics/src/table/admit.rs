//! Decides which rows of a part are new, which are repeats and which conflict.
//!
//! A row later than its series' newest time is new. Any other is doubtful, and is compared with
//! the files, with memory and with the part's other rows. A row as old as an ended series is also
//! compared with what its series had under earlier ids. Files are read outside the lock, so the
//! decision is made only once every file in the current list has been read.

use foldhash::HashMap;
use treering_core::{FileMeta, Files, Labels, Reason, Refusals, Result, Timestamp};

use super::{State, newcomers::Newcomers, past::Question, series_map::UNKNOWN_BITS};
use crate::{
    codec::Value,
    histogram::Flat,
    id::Id,
    identity::family_of,
    part::{ParsedPart, PartSeries, Row, Sample},
    samples::Millis,
    stored,
};

/// Few enough that their entries are still in the first-level cache when they are probed.
const WARM_AT_ONCE: usize = 64;

/// What is known of a part's series and rows, under one hold of the lock.
pub struct Survey {
    /// Each series' position in the map, if it has one.
    positions: Vec<Option<usize>>,
    /// Rows of unknown series that came without labels.
    pub incomplete: Vec<u32>,
    pub doubts: Vec<Doubt>,
    /// Rows that repeat their series' newest sample, in order.
    repeats: Vec<u32>,
    /// What must be asked of the files before the doubts are complete, and for which time.
    pub questions: Vec<Question>,
    pub questioned: Millis,
    pub sweeps: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Doubt {
    id: u64,
    time_ms: i64,
    row: u32,
}

/// What the files read so far say about a part's rows.
#[derive(Default)]
pub struct Findings {
    read: Vec<String>,
    /// By row: whether the stored sample has the same value.
    stored: HashMap<u32, bool>,
}

impl Findings {
    /// The files that may hold a doubtful row and have not been read.
    pub fn unread(&self, list: &[FileMeta], doubts: &[Doubt]) -> Vec<FileMeta> {
        let all = time_of(doubts).range();
        let may_hold = |file: &FileMeta| {
            let holds = |doubt: &Doubt| file.time.contains(Timestamp::from_millis(doubt.time_ms));
            file.records > 0 && file.time.overlaps(all) && doubts.iter().any(holds)
        };
        let unread = list.iter().filter(|file| may_hold(file));
        unread.filter(|file| !self.read.contains(&file.name)).cloned().collect()
    }

    /// Looks doubts up in files. A row that becomes doubtful later is not in these files: it was
    /// later than all that its series had when they were listed.
    pub async fn read(
        &mut self,
        files: &Files,
        list: Vec<FileMeta>,
        doubts: &[Doubt],
        rows: &[Row],
    ) -> Result<()> {
        let mut ids: Vec<_> = doubts.iter().map(|doubt| Id::from_format1(doubt.id)).collect();
        ids.sort_unstable();
        ids.dedup();
        let window = time_of(doubts);
        let floats = stored::samples::<f64>(files, &list, &ids, window).await?;
        let histograms = stored::samples::<Flat>(files, &list, &ids, window).await?;
        for &Doubt { id, time_ms, row } in doubts {
            let id = Id::from_format1(id);
            let float = floats.find(id, time_ms).map(|&value| Sample::Float(value));
            let histogram = || histograms.find(id, time_ms).cloned().map(Sample::Histogram);
            if let Some(stored) = float.or_else(histogram) {
                self.stored.insert(row, same(&stored, &rows[row as usize].sample));
            }
        }
        self.read.extend(list.into_iter().map(|file| file.name));
        Ok(())
    }
}

fn time_of(doubts: &[Doubt]) -> Millis {
    doubts.iter().fold(Millis::EMPTY, |all, doubt| all.include(doubt.time_ms))
}

#[cold]
fn refuse_conflict(refusals: &mut Refusals, row: u32, time_ms: i64, sample: &Sample) {
    refusals.add_row(Reason::Conflict, row, || {
        let value = match sample {
            Sample::Float(value) => format!("the value {value}"),
            Sample::Histogram(_) => "a histogram".into(),
        };
        format!("{value} at {time_ms} ms differs from its series' stored sample")
    });
}

fn same(a: &Sample, b: &Sample) -> bool {
    match (a, b) {
        (Sample::Float(a), Sample::Float(b)) => a.same(b),
        (Sample::Histogram(a), Sample::Histogram(b)) => a.same(b),
        _ => false,
    }
}

/// A part's effect on the table.
pub struct Admission {
    pub made: Newcomers,
    pub refusals: Refusals,
    /// Some row was judged against a sample that may not be durable yet.
    pub met_unflushed: bool,
    /// Each series' position in the map, unless it was refused.
    pub positions: Vec<Option<usize>>,
}

impl State {
    /// Changes nothing that a reader or another write can see.
    pub fn survey(&mut self, part: &ParsedPart<'_>) -> Survey {
        let registry = &mut self.registry;
        registry.map.reserve(part.series.iter().filter(|series| series.labels.is_some()).count());
        let mut positions = Vec::with_capacity(part.series.len());
        for chunk in part.series.chunks(WARM_AT_ONCE) {
            registry.map.warm(chunk.iter().map(|series| series.hash));
            positions.extend(chunk.iter().map(|series| registry.map.touch(series.hash)));
        }
        let (mut incomplete, mut doubts, mut repeats) = (Vec::new(), Vec::new(), Vec::new());
        let (mut questions, mut questioned) = (Vec::new(), Millis::EMPTY);
        for (row, &Row { series, time_ms, ref sample }) in (0..).zip(&part.rows) {
            let (named, position) = (&part.series[series as usize], positions[series as usize]);
            match position {
                Some(position) if time_ms <= registry.newest_ms(position) => {
                    let entry = registry.map.at(position);
                    if matches!(sample, Sample::Float(value) if entry.is_newest(time_ms, *value)) {
                        repeats.push(row);
                        continue;
                    }
                    doubts.push(Doubt { id: entry.id, time_ms, row });
                }
                None if named.labels.is_none() && named.first_row == row => incomplete.push(row),
                _ => {}
            }
            if time_ms > registry.forgotten_ms {
                continue;
            }
            if let Some(ids) = self.pasts.ids(named.hash, time_ms) {
                doubts.extend(ids.iter().map(|&id| Doubt { id, time_ms, row }));
                continue;
            }
            let id = position.map(|position| registry.map.at(position).id);
            let family = id.map(family_of).or(named.labels.map(|(family, _)| family));
            questions.extend(family.map(|family| Question { family, hash: named.hash, id }));
        }
        if !questions.is_empty() {
            // One answer must serve all of a series' rows, since it replaces the last.
            let old = part.rows.iter().filter(|row| row.time_ms <= registry.forgotten_ms);
            questioned = old.fold(questioned, |all, row| all.include(row.time_ms));
        }
        Survey {
            positions,
            incomplete,
            doubts,
            repeats,
            questions,
            questioned,
            sweeps: self.ending.sweeps,
        }
    }

    /// Adds a part's new rows under the next record number. The lock must have been held since
    /// the survey, which left nothing incomplete, no question and no file unread.
    pub fn admit(
        &mut self,
        part: &ParsedPart<'_>,
        survey: Survey,
        findings: &Findings,
        made: Newcomers,
    ) -> Admission {
        let met_unflushed = !survey.repeats.is_empty();
        let (refusals, positions) = Default::default();
        let mut out = Admission { made, refusals, met_unflushed, positions };
        let mut repeats = survey.repeats.into_iter().peekable();
        let (mut positions, mut doubts) = (survey.positions, Vec::new());
        let mut floats = Vec::with_capacity(part.rows.len());
        for (row, Row { series, time_ms, sample }) in (0..).zip(&part.rows) {
            if repeats.next_if_eq(&row).is_some() {
                continue;
            }
            let (position, time_ms) = (&mut positions[*series as usize], *time_ms);
            if !findings.stored.is_empty()
                && let Some(&is_same) = findings.stored.get(&row)
            {
                if !is_same {
                    refuse_conflict(&mut out.refusals, row, time_ms, sample);
                }
                continue;
            }
            if position.is_none() {
                *position = self.register(part, row, &mut out);
            }
            let Some(position) = *position else { continue };
            let entry = self.registry.map.at(position);
            let id = entry.id;
            if time_ms > entry.newest_ms {
                entry.newest_ms = time_ms;
                entry.newest_bits = match sample {
                    Sample::Float(value) => value.to_bits(),
                    Sample::Histogram(_) => UNKNOWN_BITS,
                };
                if entry.is_awaited() {
                    self.registry.note_arrival(position);
                }
                self.ending.now_ms = self.ending.now_ms.max(time_ms);
                out.made.record.sample(id, time_ms, sample);
                match sample {
                    Sample::Float(value) => floats.push((id, time_ms, *value)),
                    histogram => self.push(id, time_ms, histogram.clone()),
                }
            } else {
                doubts.push(Doubt { id, time_ms, row });
            }
        }
        // In a loop of their own, the cache misses of these appends overlap.
        let record = self.staged.next();
        floats
            .into_iter()
            .for_each(|(id, time_ms, value)| self.floats.push(id, record, time_ms, value));
        doubts.sort_unstable();
        for series in doubts.chunk_by(|a, b| a.id == b.id) {
            self.settle(series, &part.rows, &mut out);
        }
        out.positions = positions;
        out
    }

    /// Registers the series that a part introduces, as if each had its last sample just before
    /// the database's first time.
    pub fn welcome(&mut self, part: &ParsedPart<'_>, start_ms: i64, made: &mut Newcomers) {
        let before_ms = start_ms.saturating_sub(1);
        for &series in &part.introduced {
            let tenant = self.registry.tenant_number(part.tenant);
            if self.registry.map.find(part.series[series as usize].hash).is_none()
                && self.registry.may_introduce(tenant, self.series_limit)
                && let Some(position) = self.add(part, series, tenant, before_ms, made)
            {
                self.registry.note_introduced(tenant, position, before_ms);
            }
        }
    }

    /// Adds a series, or refuses a row of it.
    fn register(&mut self, part: &ParsedPart<'_>, row: u32, out: &mut Admission) -> Option<usize> {
        let Row { series, time_ms, .. } = part.rows[row as usize];
        let (hash, labels) =
            (part.series[series as usize].hash, part.series[series as usize].labels);
        // The part may name it twice.
        if let Some(position) = self.registry.map.find(hash) {
            return Some(position);
        }
        let (_, packed) = labels.expect("the survey found no series incomplete");
        let (tenant, limit) = (self.registry.tenant_number(part.tenant), self.series_limit);
        if !self.registry.has_room(tenant, limit, time_ms) {
            out.refusals.add_row(Reason::SeriesLimit, row, || {
                let (tenant, labels) = (part.tenant, Labels::from_packed(packed));
                format!(
                    "tenant {tenant} is at its limit of {limit} active series in one range, \
                         so {labels} cannot be added"
                )
            });
            return None;
        }
        let position = self.add(part, series, tenant, time_ms, &mut out.made);
        if position.is_none() {
            let cause = || "this range has run out of series ids: open a new epoch".to_owned();
            out.refusals.add_row(Reason::SeriesLimit, row, cause);
        }
        position
    }

    /// Adds a series that came with labels, unless its family has no id left.
    fn add(
        &mut self,
        part: &ParsedPart<'_>,
        series: u32,
        tenant: usize,
        time_ms: i64,
        made: &mut Newcomers,
    ) -> Option<usize> {
        let PartSeries { hash, labels, .. } = part.series[series as usize];
        let id = self.registry.next_id(labels?.0)?;
        let (labels, label_hashes) = made.take(series)?;
        self.registry.add(tenant, id, label_hashes.iter().copied(), time_ms);
        made.record.series(id, time_ms, &labels);
        self.labels.push(id, self.staged.next(), time_ms, labels);
        Some(self.registry.map.insert(hash, id, i64::MIN))
    }

    /// Judges one series' doubts, which are in order of time and then of arrival.
    fn settle(&mut self, doubts: &[Doubt], rows: &[Row], out: &mut Admission) {
        let (id, time) = (doubts[0].id, time_of(doubts));
        let mut held = std::mem::take(&mut self.held);
        let doubted = |ms: i64| doubts.binary_search_by_key(&ms, |doubt| doubt.time_ms).is_ok();
        self.floats.visit_series(id, time, |time_ms, &value| {
            held.extend(doubted(time_ms).then_some((time_ms, Sample::Float(value))));
        });
        self.histograms.visit_series(id, time, |time_ms, flat| {
            held.extend(doubted(time_ms).then(|| (time_ms, Sample::Histogram(flat.clone()))));
        });
        held.sort_unstable_by_key(|(time_ms, _)| *time_ms);
        out.met_unflushed |= !held.is_empty();

        for rivals in doubts.chunk_by(|a, b| a.time_ms == b.time_ms) {
            let time_ms = rivals[0].time_ms;
            let found = held.binary_search_by_key(&time_ms, |(time_ms, _)| *time_ms);
            let mut first = found.ok().map(|index| &held[index].1);
            for doubt in rivals {
                let sample = &rows[doubt.row as usize].sample;
                match first.map(|first| same(first, sample)) {
                    Some(true) => {}
                    Some(false) => refuse_conflict(&mut out.refusals, doubt.row, time_ms, sample),
                    None => {
                        out.made.record.sample(id, time_ms, sample);
                        self.push(id, time_ms, sample.clone());
                        self.note_late(id, time_ms);
                        first = Some(sample);
                    }
                }
            }
        }
        held.clear();
        self.held = held;
    }
}
