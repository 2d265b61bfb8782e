//! Lists attribute names and values, for autocomplete and for Jaeger's services and operations.
//!
//! A file that lies wholly within the time range answers from its lists of names where it can.
//! For one that lies partly within, the lists say what a scan could still find, which is usually
//! nothing. They cover all of a database's keys.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use treering_core::{Charge, FileMeta, Result, Snapshot, TimeRange, wire};

use super::{Reader, Search, Spans, snapshots};
use crate::{
    Field, Filter, Place, Test, Values,
    names::Names,
    summary::{INDEX, SEGMENT},
    value::Type,
    values::Interner,
    wanted::{HeadListing, Subject, Wanted},
};

const PARALLEL_READS: usize = 32;
const PARALLEL_UNITS: usize = 4;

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
        let (subject, filter) = (Subject::Attributes, Filter::All);
        let found =
            Listing { reader: self, subject, filter, time, limit: usize::MAX }.run().await?;
        let each = (0..found.len() as u32).filter_map(|code| {
            let (&place, key) = found.bytes(code).split_first()?;
            Some(Field::new(Place::from_stored(place)?, String::from_utf8_lossy(key)))
        });
        Ok(each.collect())
    }

    /// Up to `limit` distinct values of a field, among the spans that pass `filter`, perhaps with
    /// those of other shards. Services (`Field::service()`), names and kinds, filtered by any of
    /// the three, take no scan.
    pub async fn tag_values(
        &self,
        time: TimeRange,
        field: &Field,
        filter: &Filter,
        limit: usize,
    ) -> Result<Values> {
        let (subject, filter) = (Subject::Values(field.clone()), filter.clone());
        let found = Listing { reader: self, subject, filter, time, limit }.run().await?;
        let mut kept = Values::default();
        for code in 0..found.len().min(limit) as u32 {
            kept.push(found.kind(code), found.bytes(code));
        }
        Ok(kept)
    }
}

impl Listing<'_> {
    async fn run(&self) -> Result<Values> {
        let (mut snapshots, unflushed) = self.ask_heads().await?;
        let listed =
            try_join_all(snapshots.iter().map(|snapshot| self.ask_lists(snapshot))).await?;
        let (mut found, mut charge) = (Interner::default(), Charge::new(self.reader.query()));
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

        let (mut unseen, mut is_bounded) = (Interner::default(), true);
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

        let mut filters = vec![self.filter.clone()];
        if let Subject::Values(field) = &self.subject {
            filters.push(Filter::Field(field.clone(), Test::Present));
        }
        let search = Search { time: self.time, filter: Filter::And(filters), ..Search::default() };
        let units = self.reader.units(
            snapshots.into_iter().map(|snapshot| (snapshot, Spans::default())).collect(),
            search,
        )?;
        let reads: Vec<_> = units.iter().map(|unit| unit.matches().boxed()).collect();
        let mut reads = stream::iter(reads).buffered(PARALLEL_UNITS);
        while let Some(matches) = reads.try_next().await? {
            for hits in matches {
                self.subject.list(&*hits.source, &hits.rows, &mut found)?;
                if count(&found)? >= most.min(self.limit) {
                    return Ok(found.values);
                }
            }
        }
        Ok(found.values)
    }

    /// Snapshots without their unflushed spans, and what those spans have.
    async fn ask_heads(&self) -> Result<(Vec<Snapshot>, Vec<Values>)> {
        let (subject, filter) = (self.subject.clone(), self.filter.clone());
        let wanted = Wanted::Listing { subject, filter, limit: self.limit };
        let mut snapshots = snapshots(&self.reader.shard, self.time, &wanted).await?;
        let replies = snapshots.iter_mut().map(|snapshot| std::mem::take(&mut snapshot.unflushed));
        let values = |reply: Bytes| Ok(wire::decode::<HeadListing>(&reply)?.values);
        let all = replies.filter(|reply| !reply.is_empty()).map(values).collect::<Result<_>>()?;
        Ok((snapshots, all))
    }

    async fn ask_lists(&self, snapshot: &Snapshot) -> Result<Listed> {
        let (visible, mut listed) = (self.time.intersect(snapshot.bounds.time), Listed::default());
        let of_kind = |kind| {
            let all = snapshot.list.iter().filter(move |file| file.kind == kind);
            all.filter(|file| file.time.overlaps(visible))
        };
        // Between them, the index files list the names of every compacted segment.
        let (inside, mut unlisted): (Vec<_>, Vec<_>) =
            of_kind(INDEX).partition(|file| visible.covers(file.time));
        for (answer, file) in self.ask_files(snapshot, &inside).await?.into_iter().zip(inside) {
            match answer {
                Some(answer) => listed.sure.push(answer),
                None => unlisted.push(file),
            }
        }
        let segments = of_kind(SEGMENT).filter(|file| {
            let is_open =
                file.level == 0 || unlisted.iter().any(|index| index.time.overlaps(file.time));
            is_open && self.reader.shard.keys.overlaps(file.keys)
        });
        let segments: Vec<_> = segments.collect();
        let answers = match &self.subject {
            Subject::Values(field) if !field.is_listed() => vec![None; segments.len()],
            _ => self.ask_files(snapshot, &segments).await?,
        };
        for (answer, file) in answers.into_iter().zip(segments) {
            match answer {
                Some(answer) if visible.covers(file.time) => listed.sure.push(answer),
                bound => listed.open.push((file.clone(), bound)),
            }
        }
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
        let all = Names::read(&snapshot.files, file).await?;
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
