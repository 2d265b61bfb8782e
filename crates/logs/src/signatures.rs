//! A small Bloom filter of each stream's labels, by which a search finds a label among many streams.
//!
//! The filters are stored bit by bit: a *plane* has one bit of every stream's. A search for a label
//! reads only that label's few planes.

use treering_core::LabelsRef;

use crate::stream::label_key;

const PLANES: usize = 128;
const PLANES_OF_A_LABEL: usize = 5;

#[derive(Debug)]
pub(crate) struct Signatures {
    streams: usize,
    planes: Vec<u8>,
}

fn planes_of(label_key: u64) -> [usize; PLANES_OF_A_LABEL] {
    std::array::from_fn(|part| (label_key >> (PLANES.ilog2() as usize * part)) as usize % PLANES)
}

impl Signatures {
    /// For so many streams, which have no labels yet.
    pub fn new(streams: usize) -> Self {
        Self { streams, planes: vec![0; PLANES * streams.div_ceil(8)] }
    }

    pub fn add(&mut self, stream: usize, labels: LabelsRef<'_>) {
        let plane_bytes = self.streams.div_ceil(8);
        for plane in labels.map(label_key).flat_map(planes_of) {
            self.planes[plane * plane_bytes + stream / 8] |= 1 << (stream % 8);
        }
    }

    /// The streams, in order, that may have some label of each of the `sought` lists of [`label_key`]s.
    pub fn candidates(&self, sought: &[Vec<u64>]) -> Vec<usize> {
        let plane_bytes = self.streams.div_ceil(8);
        let mut passing = vec![u8::MAX; plane_bytes];
        let mut with_any = vec![0; plane_bytes];
        for keys in sought {
            with_any.fill(0);
            for &key in keys {
                let planes =
                    planes_of(key).map(|plane| &self.planes[plane * plane_bytes..][..plane_bytes]);
                for (at, byte) in with_any.iter_mut().enumerate() {
                    *byte |= planes.iter().fold(u8::MAX, |all, plane| all & plane[at]);
                }
            }
            passing.iter_mut().zip(&with_any).for_each(|(byte, any)| *byte &= any);
        }
        let mut found = Vec::new();
        for (at, &byte) in passing.iter().enumerate().filter(|(_, byte)| **byte != 0) {
            let streams = (0..8).filter(|bit| byte >> bit & 1 == 1).map(|bit| 8 * at + bit);
            found.extend(streams.filter(|&stream| stream < self.streams));
        }
        found
    }
}

/// A Bloom filter of all labels of some streams, in which a label has a few bits of one word.
pub(crate) struct LabelFilter(Vec<u64>);

impl LabelFilter {
    /// Most of a stream's labels are its neighbours' too, so that leaves about 20 bits for each.
    pub const STREAM_BYTES: usize = size_of::<u64>();

    pub fn new(streams: usize) -> Self {
        Self(vec![0; streams.max(1)])
    }

    /// A label's word, and its bits there.
    fn place(&self, label_key: u64) -> (usize, u64) {
        let bits = (0..4).fold(0, |bits, part| bits | 1 << (label_key >> (6 * part) & 63));
        ((((label_key >> 32) * self.0.len() as u64) >> 32) as usize, bits)
    }

    pub fn add(&mut self, labels: LabelsRef<'_>) {
        for key in labels.map(label_key) {
            let (word, bits) = self.place(key);
            self.0[word] |= bits;
        }
    }

    pub fn may_contain(&self, label_key: u64) -> bool {
        let (word, bits) = self.place(label_key);
        self.0[word] & bits == bits
    }
}

#[cfg(test)]
mod tests {
    use treering_core::Labels;

    use super::*;

    #[test]
    fn a_label_filter_has_every_label_and_few_others() {
        let mut filter = LabelFilter::new(1000);
        for pod in 0..1000 {
            let labels = [("pod", pod), ("uid", pod), ("app", pod % 50)];
            filter.add(Labels::from_pairs(labels.map(|(name, n)| (name, n.to_string()))).iter());
        }
        let has = |pod: &u32| filter.may_contain(label_key(("pod", &pod.to_string())));
        assert_eq!((0..1000).filter(has).count(), 1000);
        assert!((1000..11_000).filter(has).count() < 50);
    }

    #[test]
    fn every_stream_with_the_labels_is_found_and_few_others() {
        let mut signatures = Signatures::new(1001);
        for stream in 0..1001 {
            let labels = [("pod", stream), ("zone", stream % 3), ("app", stream % 50)];
            let labels = Labels::from_pairs(labels.map(|(name, value)| (name, value.to_string())));
            signatures.add(stream, labels.iter());
        }
        let found = |sought: &[&[(&str, &str)]]| {
            let keys = sought.iter().map(|any| any.iter().copied().map(label_key).collect());
            signatures.candidates(&Vec::from_iter(keys))
        };
        assert_eq!(found(&[&[("pod", "7"), ("pod", "1000")]]), [7, 1000]);
        assert_eq!(
            found(&[&[("zone", "0")], &[("app", "0")]]),
            Vec::from_iter((0..1001).step_by(150))
        );
        assert_eq!([found(&[&[("pod", "x")]]).len(), found(&[]).len()], [0, 1001]);
    }
}
