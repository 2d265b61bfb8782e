//! What a reader asks of a head, and how it is answered: in the reader's own task if the head is
//! in its process, and otherwise by the head's node.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_core::{Charge, Error, Key, Query, Result, Selection, Timestamp, wire};
use treering_engine::Snapshot;

use super::{Chunks, chunk::Chunk};
use crate::{
    Field, Filter, Place, Spans, Values,
    part::{self, Part},
    read::{Hits, Newest},
    record::slots,
    rows::Rows,
    source::{Source, distinct},
    value::Type,
    values::Interner,
};

/// Answering from one chunk usually takes less than a yield.
const SPANS_PER_YIELD: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum Wanted {
    /// Every span of the selection's keys, which must be single ones.
    Rows,
    /// With `newest`, it may leave out the older matches once it has that many.
    Matches { filter: Filter, fields: Vec<Field>, newest: Option<usize> },
    /// What the spans that pass have, up to about `limit`.
    Listing { subject: Subject, filter: Filter, limit: usize },
    /// The spans that pass, in the form of [`Self::Rows`].
    Whole(Filter),
}

/// Only the member for what was wanted has anything.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub parts: Vec<Bytes>,
    pub matches: Spans,
    /// Matches that start earlier may be missing.
    pub complete_from: Option<Timestamp>,
    pub listing: Values,
}

/// What a listing is of.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Subject {
    Attributes,
    Values(Field),
}

impl Subject {
    /// The bytes that stand for an attribute in a listing.
    pub fn attribute(place: Place, key: &[u8]) -> Vec<u8> {
        [&[place as u8], key].concat()
    }

    /// Adds what `rows` have. Attributes need a whole source.
    pub fn list(&self, source: &dyn Source, rows: &[u32], out: &mut Interner) -> Result<()> {
        match self {
            Self::Values(field) if !rows.is_empty() => {
                let column = source.column(field)?;
                let values = column.values();
                let codes = rows.iter().flat_map(|&row| column.first_codes(row as usize));
                for code in distinct(values.len(), codes) {
                    out.intern(values.kind(code), values.bytes(code));
                }
            }
            Self::Attributes if source.is_whole() => {
                let mut all = Rows::default();
                source.expand(rows, &mut all)?;
                let layouts =
                    (0..all.catalog.layouts.values.len() as u32).map(|id| all.catalog.layout(id));
                for slot in layouts.flat_map(slots).filter(|slot| slot.place.is_attribute()) {
                    out.intern(Type::Bytes, &Self::attribute(slot.place, slot.key));
                }
            }
            _ => {}
        }
        Ok(())
    }
}

/// The answer of a snapshot's head, which leaves the snapshot. `selection` is the one that it was taken for.
pub(crate) async fn ask(
    snapshot: &mut Snapshot,
    selection: &Selection,
    wanted: &Wanted,
    query: &Query,
) -> Result<Answer> {
    let reply = std::mem::take(&mut snapshot.unflushed);
    let Some(view) = snapshot.view.take() else {
        return if reply.is_empty() { Ok(Answer::default()) } else { wire::decode(&reply) };
    };
    let chunks =
        view.downcast_ref().ok_or_else(|| Error::Corrupt("a view is not of spans".into()))?;
    let selection = Selection {
        signal: selection.signal,
        tenant: selection.tenant.clone(),
        keys: selection.keys.clip(snapshot.bounds.keys),
        time: selection.time.intersect(snapshot.bounds.time),
        filter: Bytes::new(),
    };
    Reading { selection: &selection, query, unyielded: 0 }.answer(chunks, wanted).await
}

pub(super) async fn for_another_node(
    chunks: &Chunks,
    selection: &Selection,
    query: &Query,
) -> Result<Bytes> {
    let wanted = wire::decode(&selection.filter)?;
    Ok(wire::encode(&Reading { selection, query, unyielded: 0 }.answer(chunks, &wanted).await?))
}

struct Reading<'a> {
    selection: &'a Selection,
    query: &'a Query,
    unyielded: usize,
}

impl Reading<'_> {
    async fn answer(mut self, chunks: &Chunks, wanted: &Wanted) -> Result<Answer> {
        let time = self.selection.time;
        let chunks: Vec<_> =
            chunks.iter().rev().filter(|chunk| chunk.time.overlaps(time)).collect();
        let mut answer = Answer::default();
        match wanted {
            Wanted::Rows => {
                let mut charge = Charge::new(self.query);
                for chunk in chunks {
                    let part = self.rows(chunk)?;
                    charge.add(part.as_ref().map_or(0, Bytes::len))?;
                    answer.parts.extend(part);
                    self.pause(chunk).await?;
                }
            }
            Wanted::Whole(filter) => {
                let mut charge = Charge::new(self.query);
                for chunk in chunks {
                    let hits = self.matches(chunk, filter)?;
                    if !hits.rows.is_empty() {
                        let mut found = Rows::default();
                        hits.expand(&hits.rows, &mut found, &mut charge)?;
                        let tenant = &self.selection.tenant;
                        answer.parts.push(part::encode(tenant, &found, found.rows.iter()));
                    }
                    self.pause(chunk).await?;
                }
            }
            Wanted::Matches { filter, fields, newest } => {
                let mut found = Vec::new();
                let mut newest = Newest::new(newest.unwrap_or(usize::MAX), Timestamp::MIN);
                for chunk in chunks {
                    if chunk.time.end > newest.cut {
                        let hits = self.matches(chunk, filter)?;
                        newest.see(hits.source.frame(), &hits.rows);
                        found.extend(Some(hits).filter(|hits| !hits.rows.is_empty()));
                        self.pause(chunk).await?;
                    }
                }
                found.iter_mut().for_each(|hits| newest.keep(hits.source.frame(), &mut hits.rows));
                answer.matches = Spans::collect(self.query, &found, fields).await?;
                answer.complete_from = Some(newest.cut);
            }
            Wanted::Listing { subject, filter, limit } => {
                let mut found = Interner::default();
                let mut charge = Charge::new(self.query);
                for chunk in chunks {
                    if found.values.len() < *limit {
                        let hits = self.matches(chunk, filter)?;
                        if matches!(subject, Subject::Attributes)
                            && hits.rows.len() == hits.source.frame().len()
                            && let Some(fields) =
                                &chunk.parsed(self.selection.tenant.as_str())?.fields
                        {
                            for Field { place, key } in
                                fields.values().filter(|field| field.place.is_attribute())
                            {
                                found.intern(
                                    Type::Bytes,
                                    &Subject::attribute(*place, key.as_bytes()),
                                );
                            }
                        } else {
                            subject.list(&*hits.source, &hits.rows, &mut found)?;
                        }
                        charge.raise_to(found.values.memory_bytes())?;
                        self.pause(chunk).await?;
                    }
                }
                answer.listing = found.values;
            }
        }
        Ok(answer)
    }

    async fn pause(&mut self, chunk: &Chunk) -> Result<()> {
        self.unyielded += chunk.spans;
        if self.unyielded >= SPANS_PER_YIELD {
            self.unyielded = 0;
            tokio::task::yield_now().await;
        }
        // Indexes count against the table, but none must be built while memory is short.
        self.query.charge(0)
    }

    fn rows(&self, chunk: &Chunk) -> Result<Option<Bytes>> {
        let Selection { tenant, time, keys, .. } = self.selection;
        let mut found = Rows::default();
        let each = keys.ranges().iter().flat_map(|range| range.first.0..=range.last.0).map(Key);
        if let Some(packed) = chunk.packed.get(tenant.as_str()) {
            let frame = packed.frame();
            let traces = each.clone().flat_map(|key| {
                let rest = &frame.traces[frame.traces.partition_point(|trace| trace.key < key)..];
                rest.iter().take_while(move |trace| trace.key == key)
            });
            let mut rows = traces.flat_map(|trace| trace.rows.clone()).collect();
            frame.narrow_to(*time, &mut rows);
            packed.expand(&rows, &mut found)?;
        }
        for part in chunk.records_with(each.filter(|_| !chunk.records.is_empty())).map(Part::open) {
            if let part = part?
                && part.tenant == tenant.as_str()
            {
                part.read_into(&mut found, |key, start| {
                    keys.contains(key) && time.contains(start)
                })?;
            }
        }
        Ok((!found.rows.is_empty()).then(|| part::encode(tenant, &found, found.rows.iter())))
    }

    fn matches(&self, chunk: &Chunk, filter: &Filter) -> Result<Hits> {
        let Selection { tenant, time, keys, .. } = self.selection;
        let parsed = chunk.parsed(tenant.as_str())?;
        let mut rows = parsed.matches(filter)?;
        parsed.frame().narrow_to(*time, &mut rows);
        if parsed.keys.is_some_and(|chunk_keys| {
            !rows.is_empty() && keys.clip(chunk_keys).ranges() != [chunk_keys]
        }) {
            let each = parsed.frame().with_traces(&rows);
            rows = each.filter(|(trace, _)| keys.contains(trace.key)).map(|(_, row)| row).collect();
        }
        Ok(Hits { source: parsed, rows })
    }
}
