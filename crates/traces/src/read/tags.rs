//! Lists attribute names and values, for autocomplete and for Jaeger's services and operations.
//!
//! Files that lie wholly within the time range answer from their lists of names where they can.
//! Those lists cover all of a database's keys, and last until their newest span expires.

use std::collections::BTreeSet;

use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use treering_core::{FileMeta, Result, Snapshot, TimeRange};

use super::{Charge, Reader, Search, snapshots, unflushed};
use crate::{
    Field, Filter, Test, Values,
    head::Wanted,
    names::{Names, TenantNames},
    record::slots,
    segment::directory::Directory,
    summary::{INDEX, SEGMENT},
    values::Interner,
};

const PARALLEL_READS: usize = 32;
const PARALLEL_UNITS: usize = 4;

type Ask<'a, T> = &'a (dyn Fn(&TenantNames) -> Option<T> + Sync);

impl Reader {
    /// The attributes of the spans in `time`, and perhaps of spans stored beside them.
    pub async fn tag_names(&self, time: TimeRange) -> Result<BTreeSet<Field>> {
        let wanted = Wanted { filter: Filter::All, examples_only: true };
        let mut snapshots = snapshots(&self.shard, time, &wanted).await?;
        let listed =
            self.ask_names(&mut snapshots, time, &|names| Some(names.fields.clone())).await?;
        let (mut names, mut reads) =
            (BTreeSet::from_iter(listed.into_iter().flatten()), Vec::new());
        for snapshot in &snapshots {
            reads.extend(
                snapshot.list.iter().map(|file| Directory::read(&snapshot.files, file).boxed()),
            );
            let catalog = unflushed(snapshot)?.catalog;
            let of_spans = (0..catalog.layouts.values.len() as u32).map(|id| catalog.layout(id));
            let origins = 0..catalog.origins.values.len() as u32;
            let layouts: BTreeSet<_> =
                of_spans.chain(origins.map(|id| catalog.origin(id).layout)).collect();
            let all = layouts.into_iter().flat_map(slots);
            names.extend(all.map(|slot| Field::new(slot.place, String::from_utf8_lossy(slot.key))));
        }
        let mut reads = stream::iter(reads).buffer_unordered(PARALLEL_READS);
        while let Some(directory) = reads.try_next().await? {
            let own = directory.sections.iter().filter(|s| s.tenant == *self.query().tenant());
            for section in own.filter(|section| section.time.overlaps(time)) {
                names.extend(section.fields.iter().cloned());
            }
        }
        names.retain(|field| field.place.is_attribute());
        Ok(names)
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
        let filter = Filter::And(vec![filter.clone(), Filter::Field(field.clone(), Test::Present)]);
        let wanted = Wanted { filter, examples_only: field.is_told_by_example() };
        let mut snapshots = snapshots(&self.shard, time, &wanted).await?;
        let Wanted { filter, .. } = wanted;
        let listed =
            self.ask_names(&mut snapshots, time, &|names| names.values(field, &filter)).await?;

        let (mut found, mut charge) = (Interner::default(), Charge::new(self.query()));
        let mut add_until_full = |values: &Values| {
            let before = found.values.memory_bytes();
            for code in 0..values.len() as u32 {
                if found.values.len() < limit {
                    found.intern(values.kind(code), values.bytes(code));
                }
            }
            charge.add(found.values.memory_bytes() - before).map(|()| found.values.len() == limit)
        };
        let mut is_full = false;
        for values in &listed {
            is_full = add_until_full(values)?;
        }
        let search = Search { time, filter, fields: vec![field.clone()], whole_traces: false };
        let reads: Vec<_> =
            self.units(snapshots, search)?.into_iter().map(|unit| unit.read().boxed()).collect();
        let mut reads = stream::iter(reads).buffered(PARALLEL_UNITS);
        while !is_full && let Some(spans) = reads.try_next().await? {
            is_full = add_until_full(spans.columns[0].values())?;
        }
        Ok(found.values)
    }

    /// Asks the lists of names, and leaves in each snapshot only the segments still to be read.
    async fn ask_names<T: Send>(
        &self,
        snapshots: &mut [Snapshot],
        time: TimeRange,
        ask: Ask<'_, T>,
    ) -> Result<Vec<T>> {
        let each = snapshots.iter_mut().map(|snapshot| async move {
            let visible = time.intersect(snapshot.bounds.time);
            let of_kind = |kind| {
                let all = snapshot.list.iter().filter(move |file| file.kind == kind);
                all.filter(|file| file.time.overlaps(visible)).collect::<Vec<_>>()
            };
            let mut segments = of_kind(SEGMENT);
            segments.retain(|file| self.shard.keys.overlaps(file.keys));
            // Between them, the index files list the names of every compacted segment.
            let rolled_up = self.ask_files(snapshot, &of_kind(INDEX), time, ask).await?;
            let rolled_up: Option<Vec<_>> = rolled_up.into_iter().collect();
            segments.retain(|file| file.level == 0 || rolled_up.is_none());

            let (mut answers, mut unread) = (rolled_up.unwrap_or_default(), Vec::new());
            for (answer, &file) in
                self.ask_files(snapshot, &segments, time, ask).await?.into_iter().zip(&segments)
            {
                match answer {
                    Some(answer) => answers.push(answer),
                    None => unread.push(file.clone()),
                }
            }
            snapshot.list = unread.into();
            Result::<_>::Ok(answers)
        });
        Ok(try_join_all(each).await?.into_iter().flatten().collect())
    }

    async fn ask_files<T: Send>(
        &self,
        snapshot: &Snapshot,
        files: &[&FileMeta],
        time: TimeRange,
        ask: Ask<'_, T>,
    ) -> Result<Vec<Option<T>>> {
        let each = files.iter().map(|file| {
            let answer = async move {
                if !time.covers(file.time) {
                    return Ok(None);
                }
                Ok(Names::read(&snapshot.files, file)
                    .await?
                    .of(self.query().tenant())
                    .and_then(ask))
            };
            answer.boxed()
        });
        stream::iter(each.collect::<Vec<_>>()).buffered(PARALLEL_READS).try_collect().await
    }
}
