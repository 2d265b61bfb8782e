//! One tenant's samples from one request.
use crate::Histogram;
use bytes::Bytes;
use treering_core::{Batch, Key, LabelsRef, Signal, Tenant, Timestamp};

pub struct SampleBatch(Vec<(Key, Timestamp)>);

impl SampleBatch {
    pub fn new(_tenant: &Tenant) -> Self {
        Self(Vec::new())
    }
    /// Makes room for this many more rows and bytes of packed labels.
    pub fn reserve(&mut self, _rows: usize, _label_bytes: usize) {}
    /// Starts a series. The labels include `__name__`, in name order, unique, with no empty value.
    pub fn series(&mut self, _labels: LabelsRef<'_>) {}
    /// Adds a sample to the series last started.
    pub fn float(&mut self, _time_ms: i64, _value: f64) {}
    pub fn histogram(&mut self, _time_ms: i64, _value: &Histogram) {}
    pub fn len(&self) -> usize {
        self.0.len()
    }
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Batch for SampleBatch {
    fn signal(&self) -> Signal {
        Signal::Metrics
    }
    fn places(&self) -> &[(Key, Timestamp)] {
        &self.0
    }
    fn encode(&self, _: &[u32], _: &[u32]) -> Bytes {
        Bytes::new()
    }
}
