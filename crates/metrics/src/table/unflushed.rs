//! One database's unflushed data, as a reader sees it.

use bytes::Bytes;
use treering_core::{Labels, Matcher, Result, Snapshot, Tenant, wire};

use super::{Detail, Filter};
use crate::{
    codec::{Value, cursor::Cursor},
    histogram::Flat,
    id::Id,
    identity::{Named, SignatureFilter},
    samples::{Millis, Samples},
    segment::Segment,
};

#[derive(Default)]
pub struct Unflushed {
    labels: Samples<Labels>,
    floats: Samples<f64>,
    histograms: Samples<Flat>,
    memory_bytes: usize,
}

impl Unflushed {
    /// The filter of a selection.
    pub fn request(tenant: &Tenant, matchers: &[Matcher], detail: Detail) -> Bytes {
        let signatures = SignatureFilter::new(tenant, matchers);
        wire::encode(&Filter { signatures, detail, named: Named::new(matchers) })
    }

    pub fn open(snapshot: &Snapshot) -> Result<Self> {
        let message = &snapshot.unflushed;
        if message.is_empty() {
            return Ok(Self::default());
        }
        let mut cursor = Cursor(message);
        Ok(Self {
            labels: Segment::from_message(message, &mut cursor)?.decode_message()?,
            floats: Segment::from_message(message, &mut cursor)?.decode_message()?,
            histograms: Segment::from_message(message, &mut cursor)?.decode_message()?,
            memory_bytes: message.len(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.memory_bytes == 0
    }

    /// What the reader holds for it, and counts against its query.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn has_histograms(&self) -> bool {
        !self.histograms.ids.is_empty()
    }

    /// The series, in rising order of id and in stored form, whose labels may be in no file yet.
    pub fn new_series(&self) -> impl Iterator<Item = (Id, &str)> {
        self.labels.runs().map(|run| (Id::from_format1(run.id), run.values[0].packed()))
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader(self)
    }
}

/// Appends one series' samples in a window.
pub struct Reader<'a>(&'a Unflushed);

impl Reader<'_> {
    pub fn floats(&mut self, id: Id, window: Millis, times: &mut Vec<i64>, out: &mut Vec<f64>) {
        append(&self.0.floats, id, window, times, out);
    }

    pub fn histograms(
        &mut self,
        id: Id,
        window: Millis,
        times: &mut Vec<i64>,
        out: &mut Vec<Flat>,
    ) {
        append(&self.0.histograms, id, window, times, out);
    }
}

fn append<V: Value>(
    all: &Samples<V>,
    id: Id,
    window: Millis,
    times: &mut Vec<i64>,
    out: &mut Vec<V>,
) {
    if let Ok(index) = all.ids.binary_search(&id.to_format1()) {
        let span = all.span(index);
        let kept = window.among(&all.times[span.clone()]);
        times.extend_from_slice(&all.times[span.clone()][kept.clone()]);
        out.extend_from_slice(&all.values[span][kept]);
    }
}
