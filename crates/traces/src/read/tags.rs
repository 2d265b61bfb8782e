//! Lists attribute names and values, for autocomplete and for Jaeger's services and operations.
//!
//! A file that lies wholly within the time range answers from its lists of names where it can.
//! For one that lies partly within, the lists say what a scan could still find, which is usually
//! nothing. They cover all of a database's keys.

use std::{cmp::Reverse, collections::BTreeSet};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use treering_core::{Charge, FileMeta, Matcher, Result, TimeRange, Timestamp};
use treering_engine::Snapshot;

use super::{Detail, Hits, Newest, Reader, Search, Spans, Unit, search::units, snapshots};
use crate::{
    Field, Filter, Place, Test, Values,
    head::{Subject, Wanted},
    index::{first_indexed, is_spare},
    names::Names,
    summary::{INDEX, has_spans, is_loss},
    value::Type,
    values::Interner,
};

const PARALLEL_READS: usize = 32;
const PARALLEL_UNITS: usize = 4;
/// Up to this many names or values are searched for one by one, through the indexes.
const FEW_MISSING: usize = 128;

struct Listing<'a> {
    reader: &'a Reader,
    subject: Subject,
    filter: Filter,
    time: TimeRange,
    limit: usize,
}

/// What the lists of one database's files tell.
#[derive(Default)]
struct Listed {
    sure: Vec<Values>,
    /// The other segments, each with all that it can hold, if that is known.
    open: Vec<(FileMeta, Option<Values>)>,
}

impl Reader {
    /// The attributes of the spans in `time`, perhaps with those of other shards.
    pub async fn tag_names(&self, time: TimeRange) -> Result<BTreeSet<Field>> {
        let subject = Subject::Attributes;
        let filter = Filter::All;
        let found =
            Listing { reader: self, subject, filter, time, limit: usize::MAX }.run().await?;
        Ok((0..found.len() as u32).filter_map(|code| attribute(found.bytes(code))).collect())
    }

    /// Up to `limit` distinct values of a field, among the spans that pass `filter`, perhaps with
    /// those of other shards. Services (`Field::service()`), names and kinds, filtered by any of
    /// the three, take no scan. Nor does any field with few values, if there is no filter.
    pub async fn tag_values(
        &self,
        time: TimeRange,
        field: &Field,
        filter: &Filter,
        limit: usize,
    ) -> Result<Values> {
        let subject = Subject::Values(field.clone());
        let filter = filter.clone();
        let found = Listing { reader: self, subject, filter, time, limit }.run().await?;
        let mut kept = Values::default();
        for code in 0..found.len().min(limit) as u32 {
            kept.push(found.kind(code), found.bytes(code));
        }
        Ok(kept)
    }
}

/// The reverse of [`Subject::attribute`].
fn attribute(bytes: &[u8]) -> Option<Field> {
    let (&place, key) = bytes.split_first()?;
    Some(Field::new(Place::from_stored(place)?, String::from_utf8_lossy(key)))
}

impl Listing<'_> {
    async fn run(&self) -> Result<Values> {
        let (mut snapshots, unflushed) = self.ask_heads().await?;
        let listed =
            try_join_all(snapshots.iter().map(|snapshot| self.ask_lists(snapshot))).await?;
        let mut found = Interner::default();
        let mut charge = Charge::new(self.reader.query());
        let mut charged = 0;
        let mut count = |found: &Interner| {
            let bytes = found.values.memory_bytes();
            charge.add(bytes - std::mem::replace(&mut charged, bytes)).map(|()| found.values.len())
        };
        for values in unflushed.iter().chain(listed.iter().flat_map(|listed| &listed.sure)) {
            found.extend(values);
            if count(&found)? >= self.limit {
                return Ok(found.values);
            }
        }

        let mut unseen = Interner::default();
        let mut is_bounded = true;
        for (snapshot, listed) in snapshots.iter_mut().zip(listed) {
            let unread = listed.open.into_iter().filter(|(_, bound)| {
                is_bounded &= bound.is_some();
                let Some(bound) = bound else { return true };
                let each =
                    (0..bound.len() as u32).map(|code| (bound.kind(code), bound.bytes(code)));
                let new = each.filter(|&(kind, bytes)| !found.contains(kind, bytes));
                new.map(|(kind, bytes)| unseen.intern(kind, bytes)).count() > 0
            });
            snapshot.list = unread.map(|(file, _)| file).collect::<Vec<_>>().into();
        }
        let most = if is_bounded { found.values.len() + unseen.values.len() } else { usize::MAX };

        if !is_bounded {
            unseen = Interner::default();
        }
        // Each scan is for what is still missing, and starts again when that is less.
        'scans: while found.values.len() < most.min(self.limit) {
            let search = self.search_for(&unseen.values, &found);
            let plan = self.reader.new_plan(search, true);
            let before = found.values.len();
            let databases = snapshots.iter().map(|snapshot| (snapshot.clone(), Spans::default()));
            let fields = &plan.search.fields[..];
            let detail = if fields.is_empty() { Detail::Whole } else { Detail::Fields(fields) };
            let units = units(&plan, databases, &[], self.time)?;
            let mut waves = units.chunks(PARALLEL_READS);
            let mut split = Vec::new().into_iter();
            loop {
                // A failure keeps its place, since the units before it may have enough.
                let Some(pieces) = split.next() else {
                    let Some(wave) = waves.next() else { break 'scans };
                    split =
                        join_all(wave.iter().cloned().map(Unit::split_and_fetch)).await.into_iter();
                    continue;
                };
                let each = pieces?.into_iter().map(|mut unit| {
                    async move {
                        unit.matches(detail, &mut Newest::new(usize::MAX, Timestamp::MIN)).await
                    }
                    .boxed()
                });
                let mut reads = stream::iter(each.collect::<Vec<_>>()).buffered(PARALLEL_UNITS);
                while let Some(matches) = reads.try_next().await? {
                    matches.iter().try_for_each(|hits| self.list(hits, fields, &mut found))?;
                    let count = count(&found)?;
                    let are_few_missing =
                        count > before && most.saturating_sub(count) <= FEW_MISSING;
                    if count >= self.limit || are_few_missing {
                        continue 'scans;
                    }
                }
            }
        }
        Ok(found.values)
    }

    /// The search that finds what `found` lacks of `possible`, or anything if that is empty.
    fn search_for(&self, possible: &Values, found: &Interner) -> Search {
        let missing = (0..possible.len() as u32)
            .filter(|&code| !found.contains(possible.kind(code), possible.bytes(code)));
        let tests = missing.take(FEW_MISSING + 1).map(|code| match &self.subject {
            Subject::Attributes => Some((attribute(possible.bytes(code))?, Test::Present)),
            Subject::Values(field) => {
                Some((field.clone(), Test::Text(Matcher::equal("", possible.get(code).as_str()?))))
            }
        });
        let tests = tests
            .collect::<Option<Vec<_>>>()
            .filter(|tests| (1..=FEW_MISSING).contains(&tests.len()));
        let wanted = match (tests, &self.subject) {
            (Some(tests), _) => Filter::Or(
                tests.into_iter().map(|(field, test)| Filter::Field(field, test)).collect(),
            ),
            (None, Subject::Values(field)) => Filter::Field(field.clone(), Test::Present),
            (None, Subject::Attributes) => Filter::All,
        };
        let fields = wanted.fields_with(&[]);
        let filter = Filter::And(vec![self.filter.clone(), wanted]);
        Search { time: self.time, filter, fields, ..Search::default() }
    }

    fn list(&self, hits: &Hits, fields: &[Field], found: &mut Interner) -> Result<()> {
        for field in fields.iter().filter(|_| matches!(self.subject, Subject::Attributes)) {
            let column = hits.source.column(field)?;
            if hits.rows.iter().any(|&row| !column.codes(row as usize).is_empty()) {
                found.intern(Type::Bytes, &Subject::attribute(field.place, field.key.as_bytes()));
            }
        }
        self.subject.list(&*hits.source, &hits.rows, found)
    }

    /// Snapshots without their unflushed spans, and what those spans have.
    async fn ask_heads(&self) -> Result<(Vec<Snapshot>, Vec<Values>)> {
        let subject = self.subject.clone();
        let filter = self.filter.clone().and(&self.reader.visible);
        let wanted = Wanted::Listing { subject, filter, limit: self.limit };
        let all = snapshots(&self.reader.shard, self.time, &wanted).await?.into_iter();
        Ok(all.map(|(snapshot, head)| (snapshot, head.listing)).unzip())
    }

    async fn ask_lists(&self, snapshot: &Snapshot) -> Result<Listed> {
        let visible = self.time.intersect(snapshot.bounds.time);
        let mut listed = Listed::default();
        // A list may have names that only an erased trace has.
        let is_inside = |file: &FileMeta| visible.covers(file.time) && snapshot.is_purged;
        let of_kind = |is_index| {
            let all = snapshot
                .list
                .iter()
                .filter(move |file| if is_index { file.kind == INDEX } else { has_spans(file) });
            all.filter(|file| file.time.overlaps(visible) && !is_spare(file))
        };
        // Between them, the index files list the names of every compacted segment.
        let indexes = Vec::from_iter(of_kind(true));
        let mut unlisted = Vec::new();
        // All that the segments of the other indexes can add, if that is known.
        let mut possible = Some(Interner::default());
        for (answer, file) in self.ask_files(snapshot, &indexes).await?.into_iter().zip(indexes) {
            match answer {
                Some(answer) if is_inside(file) => listed.sure.push(answer),
                answer => {
                    possible =
                        possible.zip(answer).map(|(mut all, more)| (all.extend(&more), all).1);
                    unlisted.push(file);
                }
            }
        }
        let first_indexed = first_indexed(snapshot.list.iter());
        let is_indexed = |file: &FileMeta| file.level > 0 && file.sequence >= first_indexed;
        let segments = of_kind(false).filter(|file| {
            (!is_indexed(file) || unlisted.iter().any(|index| index.time.overlaps(file.time)))
                && self.reader.shard.keys.overlaps(file.keys)
        });
        let mut segments: Vec<_> = segments.collect();
        segments.sort_by_key(|file| {
            (is_indexed(file), !visible.covers(file.time), Reverse(file.time.end))
        });
        let is_always_listed =
            !matches!(&self.subject, Subject::Values(field) if !field.is_listed());
        let mut sure = Interner::default();
        let mut may_be_listed = is_always_listed || self.filter == Filter::All;
        for wave in segments.chunks(PARALLEL_READS) {
            listed.sure.drain(..).for_each(|values| sure.extend(&values));
            if is_indexed(wave[0])
                && possible.as_ref().is_some_and(|all| sure.contains_all(&all.values))
            {
                break;
            }
            let answers = match may_be_listed {
                true => self.ask_files(snapshot, wave).await?,
                false => vec![None; wave.len()],
            };
            // A field with many values soon reaches the limit of a scan.
            may_be_listed = is_always_listed || answers.iter().any(Option::is_some);
            for (answer, &file) in answers.into_iter().zip(wave) {
                match answer {
                    Some(answer) if is_inside(file) => listed.sure.push(answer),
                    bound => listed.open.push((file.clone(), bound)),
                }
            }
        }
        listed.sure.push(sure.values);
        Ok(listed)
    }

    async fn ask_files(
        &self,
        snapshot: &Snapshot,
        files: &[&FileMeta],
    ) -> Result<Vec<Option<Values>>> {
        let each: Vec<_> = files.iter().map(|file| self.ask_file(snapshot, file).boxed()).collect();
        stream::iter(each).buffered(PARALLEL_READS).try_collect().await
    }

    async fn ask_file(&self, snapshot: &Snapshot, file: &FileMeta) -> Result<Option<Values>> {
        // Where a list is lost, the spans are read instead, and fail if they are lost too.
        let all = match Names::read(&snapshot.files, file).await {
            _ if file.size == 0 => return Ok(None),
            Err(error) if is_loss(&error) => return Ok(None),
            all => all?,
        };
        Ok(all.of(self.reader.query().tenant()).and_then(|names| match &self.subject {
            Subject::Values(field) => names.values(field, &self.filter),
            Subject::Attributes => {
                let mut values = Values::default();
                for Field { place, key } in names.fields.iter().filter(|f| f.place.is_attribute()) {
                    values.push(Type::Bytes, &Subject::attribute(*place, key.as_bytes()));
                }
                Some(values)
            }
        }))
    }
}
