//! A stretch of a head's records, as they came or packed. The first reader to need an index of it builds that and leaves it
//! for the others, so a database that nobody reads pays for none.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use treering_core::{Key, Result, TimeRange, budget};

use super::{
    dense::{Dense, KnownOrigins},
    parsed::Parsed,
    postings::posted,
};
use crate::{Field, flush::LentSpans, part::Part, rows::Rows, source::Source};

const RECORD_BYTES: usize = 64;

/// By tenant, the fields whose columns readers have asked for.
pub(super) type ReadFields = BTreeMap<String, BTreeSet<Field>>;

pub(super) struct Chunk {
    /// Empty once it is packed.
    pub records: Vec<Bytes>,
    /// By tenant, in key order.
    pub packed: BTreeMap<String, Arc<Parsed>>,
    pub spans: usize,
    /// Covers the starts.
    pub time: TimeRange,
    bytes: usize,
    /// Each key's low half above each record that has it, in order.
    keys: OnceLock<Vec<u64>>,
    /// By tenant.
    parsed: Mutex<BTreeMap<String, Arc<Parsed>>>,
    index_bytes: Arc<AtomicUsize>,
}

impl Default for Chunk {
    fn default() -> Self {
        let (records, packed, keys, parsed, index_bytes) = Default::default();
        Self {
            records,
            packed,
            spans: 0,
            time: TimeRange::EMPTY,
            bytes: 0,
            keys,
            parsed,
            index_bytes,
        }
    }
}

impl Chunk {
    pub fn is_unread(&mut self) -> bool {
        self.keys.get().is_none() && self.parsed.get_mut().is_empty()
    }

    pub fn is_indexed(&self) -> bool {
        self.index_bytes.load(Relaxed) > 0
    }

    pub fn push(&mut self, record: Bytes, spans: usize, time: TimeRange) {
        self.bytes += record.len() + RECORD_BYTES;
        self.spans += spans;
        self.time = self.time.hull(time);
        self.records.push(record);
    }

    pub fn join(chunks: &[Arc<Self>]) -> Self {
        let mut all = Self::default();
        for chunk in chunks {
            all.records.extend_from_slice(&chunk.records);
            all.spans += chunk.spans;
            all.bytes += chunk.bytes;
            all.time = all.time.hull(chunk.time);
        }
        all
    }

    pub fn read_fields<'a>(chunks: impl IntoIterator<Item = &'a Arc<Self>>) -> ReadFields {
        let mut all = ReadFields::new();
        for chunk in chunks {
            let parsed = chunk.parsed.lock().clone();
            for (tenant, parsed) in chunk.packed.iter().chain(&parsed) {
                let fields = parsed.read_fields();
                if !fields.is_empty() {
                    all.entry(tenant.clone()).or_default().extend(fields);
                }
            }
        }
        all
    }

    /// The spans of chunks that are not packed, in their dense form, with the columns that readers will want.
    pub async fn pack(
        chunks: &[Arc<Self>],
        fields: &ReadFields,
        known: &KnownOrigins,
    ) -> Result<Self> {
        let joined = Self::join(chunks);
        let mut tenants = BTreeMap::<_, Rows>::new();
        for record in &joined.records {
            let part = Part::open(record)?;
            part.read_into(tenants.entry(part.tenant).or_default(), |_, _| true)?;
            budget::give_way().await;
        }
        let mut all = Self { spans: joined.spans, time: joined.time, ..Self::default() };
        for (tenant, rows) in tenants {
            let fields = Vec::from_iter(fields.get(tenant).into_iter().flatten().cloned());
            let packed =
                Parsed::packed(Dense::new(rows, known), &fields, all.index_bytes.clone()).await?;
            all.packed.insert(tenant.into(), Arc::new(packed));
        }
        Ok(all)
    }

    /// Each tenant's spans in some chunks.
    pub async fn lend(chunks: &[Arc<Self>]) -> Result<BTreeMap<&str, LentSpans<'_>>> {
        let mut counts = BTreeMap::<&str, usize>::new();
        for chunk in chunks {
            for record in &chunk.records {
                let part = Part::open(record)?;
                *counts.entry(part.tenant).or_default() += part.spans;
            }
            for (tenant, packed) in &chunk.packed {
                *counts.entry(tenant).or_default() += packed.frame().len();
            }
            budget::give_way().await;
        }
        let mut tenants = BTreeMap::<_, LentSpans>::new();
        for (tenant, count) in counts {
            tenants.entry(tenant).or_default().spans.reserve_exact(count);
        }
        for chunk in chunks {
            for record in &chunk.records {
                let part = Part::open(record)?;
                part.lend(tenants.entry(part.tenant).or_default())?;
                budget::give_way().await;
            }
            for (tenant, packed) in &chunk.packed {
                packed.lend(tenants.entry(tenant).or_default())?;
                budget::give_way().await;
            }
        }
        Ok(tenants)
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.index_bytes.load(Relaxed)
    }

    /// The records that may have any of `keys`.
    pub fn records_with(&self, keys: impl Iterator<Item = Key>) -> impl Iterator<Item = &Bytes> {
        let index = self.keys.get_or_init(|| {
            let mut index = Vec::new();
            // Each record was checked before it was logged.
            for (position, record) in (0..).zip(&self.records) {
                let post = |key: Key, _| {
                    index.push(key.0 << 32 | position);
                    Ok(())
                };
                _ = Part::open(record).and_then(|part| part.each_place(post));
            }
            index.dedup();
            index.sort_unstable();
            index.dedup();
            index.shrink_to_fit();
            self.index_bytes.fetch_add(size_of_val(&index[..]), Relaxed);
            index
        });
        let mut found: Vec<_> = keys.flat_map(|key| posted(index, key.0)).collect();
        found.sort_unstable();
        found.dedup();
        found.into_iter().map(|position| &self.records[position as usize])
    }

    pub fn parsed(&self, tenant: &str) -> Result<Arc<Parsed>> {
        if let Some(packed) = self.packed.get(tenant) {
            return Ok(packed.clone());
        }
        let mut all = self.parsed.lock();
        if let Some(parsed) = all.get(tenant) {
            return Ok(parsed.clone());
        }
        let mut rows = Rows::default();
        for part in self.records.iter().map(Part::open) {
            if let part = part?
                && part.tenant == tenant
            {
                part.read_into(&mut rows, |_, _| true)?;
            }
        }
        self.index_bytes.fetch_add(tenant.len(), Relaxed);
        let parsed = Arc::new(Parsed::new(rows, self.index_bytes.clone()));
        all.insert(tenant.into(), parsed.clone());
        Ok(parsed)
    }
}
