//! One tenant's samples from one request, as a wire decoder builds them and a gateway splits them.

use std::{borrow::Cow, ops::Range};

use bytes::Bytes;
use foldhash::HashSet;
use treering_core::{
    Batch, Fence, Key, KeyScheme, LabelsRef, Signal, Tenant, TimeRange, Timestamp,
};

use crate::{
    Histogram, STALE_NAN,
    identity::{Hasher, ShortHash, Variant},
    part::{LABELLED_SERIES_BYTES, PartWriter, as_endings},
    siblings::Overlap,
    table::prefetch::prefetch,
};

pub struct SampleBatch {
    pub fence: Option<Fence>,
    /// The rows of each OTLP delta, rising.
    pub deltas: Vec<Range<u32>>,
    /// See [`Self::ending_former`].
    ends_since_ms: Option<i64>,
    tenant: Tenant,
    hasher: Hasher,
    key_scheme: KeyScheme,
    /// Of one series after another, less what each shares with its elder. They stay until the request is
    /// answered, since an owner may ask for them.
    labels: String,
    series: Vec<Series>,
    /// The positions of the series whose labels are kept whole. Any other is a sibling of the last before it.
    elders: Vec<u32>,
    /// The key of the last series.
    key: Key,
    rows: Vec<Row>,
    places: Vec<(Key, Timestamp)>,
    /// Where each histogram lies in `flat_histograms`.
    histograms: Vec<Range<usize>>,
    flat_histograms: Vec<f64>,
}

struct Series {
    /// Its [`ShortHash`], whose padding would make it a quarter larger.
    prefix: u32,
    check: u64,
    variant: Variant,
    labels_end: usize,
    overlap: Overlap,
}

impl Series {
    #[inline]
    fn hash(&self) -> ShortHash {
        ShortHash { prefix: self.prefix, check: self.check }
    }
}

struct Row {
    series: u32,
    /// A position in `histograms`, or `FLOAT`.
    histogram: u32,
    value: f64,
}

/// Usually fewer than one in so many series is an elder.
const USUAL_SHARING: usize = 2;
const LABELS_AHEAD_BYTES: usize = 1024;
const LABELLED_ROWS_AHEAD: usize = 4;
const FLOAT: u32 = u32::MAX;

impl SampleBatch {
    /// A batch for a table of its own. One for a cluster must be [`Self::keyed`] by that cluster's scheme.
    pub fn new(tenant: &Tenant) -> Self {
        Self::keyed(tenant, KeyScheme::default())
    }

    pub fn keyed(tenant: &Tenant, key_scheme: KeyScheme) -> Self {
        Self {
            key_scheme,
            fence: None,
            deltas: Vec::new(),
            ends_since_ms: None,
            tenant: tenant.clone(),
            hasher: Hasher::new(tenant.as_str()),
            labels: String::new(),
            series: Vec::new(),
            elders: Vec::new(),
            key: Key(0),
            rows: Vec::new(),
            places: Vec::new(),
            histograms: Vec::new(),
            flat_histograms: Vec::new(),
        }
    }

    /// Makes room for this many more rows, whose packed labels have so many bytes.
    pub fn reserve(&mut self, rows: usize, label_bytes: usize) {
        self.labels.reserve(label_bytes / USUAL_SHARING);
        self.elders.reserve(rows / USUAL_SHARING);
        self.series.reserve(rows);
        self.rows.reserve(rows);
        self.places.reserve(rows);
    }

    /// Starts a series. The labels include `__name__`, in name order, unique, with no empty value.
    #[inline]
    pub fn series(&mut self, labels: LabelsRef<'_>) {
        self.variant(labels, Variant::NONE);
    }

    /// Starts one variant of a series.
    #[inline]
    pub fn variant(&mut self, labels: LabelsRef<'_>, variant: Variant) {
        let identity = self.hasher.identify(labels.packed(), self.key_scheme);
        if identity.overlap.is_none() {
            self.elders.push(self.series.len() as u32);
        }
        let overlap = identity.overlap.unwrap_or_default();
        let unshared = overlap.middle(labels.packed());
        // SAFETY: the text is not changed.
        let free = unsafe { self.labels.as_mut_vec() }.spare_capacity_mut();
        // Stores to memory that is not at hand would hold up the hashing of the next series.
        let ahead = free.get(LABELS_AHEAD_BYTES..).unwrap_or_default().iter();
        ahead.take(unshared.len()).step_by(64).for_each(prefetch);
        self.labels.push_str(unshared);
        let labels_end = self.labels.len();
        self.key = identity.key;
        let ShortHash { prefix, check } = ShortHash::of(identity.hash, variant);
        self.series.push(Series { prefix, check, variant, labels_end, overlap });
    }

    /// Returns 64 bits of the hash of the series last started.
    #[inline]
    pub fn last_series_hash(&self) -> Option<u64> {
        self.series.last().map(|series| series.hash().shared())
    }

    /// Adds a sample to the series last started.
    #[inline]
    pub fn float(&mut self, time_ms: i64, value: f64) {
        self.push(time_ms, FLOAT, value);
    }

    /// Adds a histogram to the series last started.
    pub fn histogram(&mut self, time_ms: i64, value: &Histogram) {
        self.push(time_ms, self.histograms.len() as u32, 0.0);
        let start = self.flat_histograms.len();
        value.flatten(&mut self.flat_histograms);
        self.histograms.push(start..self.flat_histograms.len());
    }

    /// Stale markers for the series that these samples had before a change of labels at the start of
    /// `time`. The same samples with the `former` labels say which those are.
    ///
    /// An owner stores such a marker only in a series that it has, and that has had no sample since.
    pub fn ending_former(&self, former: &Self, time: TimeRange) -> Self {
        let stored = HashSet::from_iter(self.identities().map(|(_, identity)| identity));
        let mut markers = Self::keyed(&self.tenant, self.key_scheme);
        markers.ends_since_ms = Some(time.start.plus_nanos(999_999).millis());
        for (row, identity @ (_, at)) in former.identities() {
            if time.contains(at) && !stored.contains(&identity) && !former.is_delta(row) {
                let variant = former.series[former.rows[row as usize].series as usize].variant;
                markers.variant(LabelsRef::from_packed(&former.labels(row)), variant);
                markers.float(at.millis(), STALE_NAN);
            }
        }
        markers
    }

    /// Each row, with the hash of its stored labels and its time.
    fn identities(&self) -> impl Iterator<Item = (u32, (u64, Timestamp))> {
        let hashes = self.rows.iter().map(|row| self.series[row.series as usize].hash().shared());
        (0..).zip(hashes.zip(self.places.iter().map(|&(_, time)| time)))
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    #[inline]
    fn push(&mut self, time_ms: i64, histogram: u32, value: f64) {
        let series =
            self.series.len().checked_sub(1).expect("a series is started before its samples");
        self.places.push((self.key, Timestamp::from_millis(time_ms)));
        self.rows.push(Row { series: series as u32, histogram, value });
    }

    /// A series' packed labels, in stretches.
    #[inline]
    fn labels_of(&self, series: usize) -> [&str; 3] {
        let elder = self.unshared_labels(self.elder_of(series));
        self.series[series].overlap.around(elder, self.unshared_labels(series))
    }

    /// An elder's is itself, and it shares nothing.
    #[inline]
    fn elder_of(&self, series: usize) -> usize {
        let later = self.elders.partition_point(|&elder| elder as usize <= series);
        self.elders[later - 1] as usize
    }

    #[inline]
    fn unshared_labels(&self, series: usize) -> &str {
        &self.labels[self.place_of_labels(series)]
    }

    #[inline]
    fn place_of_labels(&self, series: usize) -> Range<usize> {
        let start = series.checked_sub(1).map_or(0, |before| self.series[before].labels_end);
        start..self.series[series].labels_end
    }

    /// By the time that an owner asks for a row's labels, they have left the processor's cache.
    #[inline]
    fn warm_labels(&self, row: u32) {
        let place = self.place_of_labels(self.rows[row as usize].series as usize);
        let labels = &self.labels.as_bytes()[place];
        labels.iter().step_by(64).chain(labels.last()).for_each(prefetch);
    }
}

impl Batch for SampleBatch {
    fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    fn signal(&self) -> Signal {
        Signal::Metrics
    }

    fn fence(&self) -> Option<Fence> {
        self.fence
    }

    fn is_delta(&self, row: u32) -> bool {
        let delta = self.deltas.get(self.deltas.partition_point(|rows| rows.end <= row));
        delta.is_some_and(|rows| rows.contains(&row))
    }

    fn labels(&self, row: u32) -> Cow<'_, str> {
        self.labels_of(self.rows[row as usize].series as usize).concat().into()
    }

    fn places(&self) -> &[(Key, Timestamp)] {
        &self.places
    }

    fn encode(&self, rows: &[u32], mut complete: &[u32]) -> Bytes {
        let label_bytes = complete.len() * LABELLED_SERIES_BYTES;
        let mut part = PartWriter::new(rows.len(), label_bytes);
        let mut current = None;
        for &position in complete.iter().take(LABELLED_ROWS_AHEAD + 1) {
            self.warm_labels(rows[position as usize]);
        }
        for (position, &index) in rows.iter().enumerate() {
            let row = &self.rows[index as usize];
            let series = row.series as usize;
            let wants_labels = complete.first() == Some(&(position as u32));
            if wants_labels {
                complete = &complete[1..];
                if let Some(&later) = complete.get(LABELLED_ROWS_AHEAD) {
                    self.warm_labels(rows[later as usize]);
                }
                part.labelled_series(&self.labels_of(series), self.series[series].variant);
            } else if current != Some(series) {
                part.series(self.series[series].hash());
            }
            current = Some(series);
            let time_ms = self.places[index as usize].1.millis();
            match self.histograms.get(row.histogram as usize) {
                Some(range) => part.histogram(time_ms, &self.flat_histograms[range.clone()]),
                None => part.float(time_ms, row.value),
            }
        }
        let part = part.finish(&self.tenant);
        match self.ends_since_ms {
            Some(since_ms) => as_endings(&part, since_ms),
            None => part,
        }
    }
}
