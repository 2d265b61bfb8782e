//! Lists attribute names and values, for autocomplete and for Jaeger's services and operations.

use std::collections::BTreeSet;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use treering_core::{Result, TimeRange};

use super::{Charge, Reader, Search, snapshots, unflushed};
use crate::{
    Field, Filter, Values, record::slots, segment::directory::Directory, summary::SEGMENT,
    values::Interner,
};

const PARALLEL_READS: usize = 32;
const PARALLEL_UNITS: usize = 4;

impl Reader {
    /// The attributes of the spans in `time`, and perhaps of spans stored beside them.
    pub async fn tag_names(&self, time: TimeRange) -> Result<BTreeSet<Field>> {
        let snapshots = snapshots(&self.shard, time, &Filter::All).await?;
        let (mut names, mut reads) = (BTreeSet::new(), Vec::new());
        for snapshot in &snapshots {
            let time = time.intersect(snapshot.bounds.time);
            let segments = snapshot.list.iter().filter(|file| file.kind == SEGMENT);
            for file in
                segments.filter(|f| f.time.overlaps(time) && self.shard.keys.overlaps(f.keys))
            {
                reads.push(
                    Directory::read(&snapshot.files, file)
                        .map(move |read| read.map(|read| (read, time)))
                        .boxed(),
                );
            }
            let catalog = unflushed(snapshot)?.catalog;
            let of_spans = (0..catalog.layouts.values.len() as u32).map(|id| catalog.layout(id));
            let of_origins =
                (0..catalog.origins.values.len() as u32).map(|id| catalog.origin(id).layout);
            let layouts: BTreeSet<_> = of_spans.chain(of_origins).collect();
            let all = layouts.into_iter().flat_map(slots);
            names.extend(all.map(|slot| Field::new(slot.place, String::from_utf8_lossy(slot.key))));
        }
        let mut reads = stream::iter(reads).buffer_unordered(PARALLEL_READS);
        while let Some((directory, time)) = reads.try_next().await? {
            let own = directory.sections.iter().filter(|s| s.tenant == *self.query().tenant());
            for section in own.filter(|section| section.time.overlaps(time)) {
                names.extend(section.fields.iter().cloned());
            }
        }
        names.retain(|field| field.place.is_attribute());
        Ok(names)
    }

    /// Up to `limit` distinct values of a field, among the spans that pass `filter`.
    /// Services: `Field::service()`. Operations: `Place::Name`, filtered by service.
    pub async fn tag_values(
        &self,
        time: TimeRange,
        field: &Field,
        filter: &Filter,
        limit: usize,
    ) -> Result<Values> {
        let filter =
            Filter::And(vec![filter.clone(), Filter::Field(field.clone(), crate::Test::Present)]);
        let search = Search { time, filter, fields: vec![field.clone()], whole_traces: false };
        let reads: Vec<_> =
            self.search(search).await?.into_iter().map(|unit| unit.read().boxed()).collect();
        let mut reads = stream::iter(reads).buffered(PARALLEL_UNITS);
        let (mut found, mut charge) = (Interner::default(), Charge::new(self.query()));
        while found.values.len() < limit
            && let Some(spans) = reads.try_next().await?
        {
            let (values, before) = (spans.columns[0].values(), found.values.memory_bytes());
            for code in 0..values.len() as u32 {
                if found.values.len() < limit {
                    found.intern(values.kind(code), values.bytes(code));
                }
            }
            charge.add(found.values.memory_bytes() - before)?;
        }
        Ok(found.values)
    }
}
