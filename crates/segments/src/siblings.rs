//! Finds what a series has in common with one that came just before it.
//!
//! Senders list a target's series together, and most differ from an earlier one only in their name or in
//! `le`. Such a *sibling* of an *elder* need not be taken apart, and its text need not be kept whole:
//! `journal/siblings.md`.

use treering_core::LabelsRef;

/// A longer series has no siblings.
const MAX_LABELS: usize = 47;
const STEP_BYTES: usize = size_of::<u128>();
/// Follows the last of [`Elder::starts`], and is above any place in an elder.
const PAST_THE_END: i16 = i16::MAX;

/// How many bytes a sibling's packed labels share with its elder's. Both stretches are of whole labels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Overlap {
    pub at_start: u16,
    pub at_end: u16,
}

impl Overlap {
    /// The labels that a sibling does not share.
    #[inline]
    pub fn middle(self, sibling: &str) -> &str {
        &sibling[self.at_start.into()..sibling.len() - usize::from(self.at_end)]
    }

    /// A sibling's labels in three stretches, given its [`Self::middle`].
    #[inline]
    pub fn around<'a>(self, elder: &'a str, middle: &'a str) -> [&'a str; 3] {
        [&elder[..self.at_start.into()], middle, &elder[elder.len() - usize::from(self.at_end)..]]
    }
}

pub struct Elder {
    /// Empty if it can have no siblings.
    packed: String,
    /// Where each label starts, and then where the last ends. Processors compare many such numbers at once.
    starts: [i16; MAX_LABELS + 1],
    /// A bit for each label that every sibling must have.
    decisive: u64,
}

impl Default for Elder {
    fn default() -> Self {
        Self { packed: String::new(), starts: [PAST_THE_END; _], decisive: 0 }
    }
}

impl Elder {
    /// Becomes another series. `is_decisive` sees each of its labels.
    #[inline]
    pub fn replace<'a>(
        &mut self,
        packed: &'a str,
        mut is_decisive: impl FnMut(&'a str, &'a str) -> bool,
    ) {
        self.starts = [PAST_THE_END; _];
        self.starts[0] = 0;
        self.decisive = 0;
        let mut labels = LabelsRef::from_packed(packed);
        let mut count = 0;
        while let Some((name, value)) = labels.next() {
            self.decisive |= u64::from(is_decisive(name, value)) << count.min(MAX_LABELS);
            count += 1;
            self.starts[count.min(MAX_LABELS)] = (packed.len() - labels.packed().len()) as i16;
        }
        self.packed.clear();
        if count <= MAX_LABELS && packed.len() < PAST_THE_END as usize && labels.packed().is_empty()
        {
            self.packed.push_str(packed);
        }
    }

    /// Gives `None` unless a series has the elder's decisive labels and no others, and half of its text.
    #[inline]
    pub fn overlap(&self, packed: &str, is_decisive: impl Fn(&str) -> bool) -> Option<Overlap> {
        let elder = self.packed.as_bytes();
        let shorter = elder.len().min(packed.len());
        if shorter == 0 {
            return None;
        }
        let first_changed = self.count_before(common_start(elder, packed.as_bytes()) + 1) - 1;
        let at_start = self.starts[first_changed] as usize;
        let same_end = common_end(elder, packed.as_bytes()).min(shorter - at_start);
        let after_changed = self.count_before(elder.len() - same_end);
        let at_end = elder.len() - self.starts[after_changed] as usize;
        let changed = (1 << after_changed) - (1 << first_changed);
        if self.decisive & changed != 0 || 2 * (at_start + at_end) < packed.len() {
            return None;
        }
        // The end may be the same text and yet not the same labels, if it begins within a value.
        let mut rest = LabelsRef::from_packed(packed.get(at_start..)?);
        while rest.packed().len() > at_end {
            rest.next().filter(|(name, _)| !is_decisive(name))?;
        }
        let overlap = Overlap { at_start: at_start as u16, at_end: at_end as u16 };
        (rest.packed().len() == at_end).then_some(overlap)
    }

    /// How many of `starts` are below a place.
    #[inline(always)]
    fn count_before(&self, place: usize) -> usize {
        let each = self.starts.iter().map(|&start| u16::from(start < place as i16));
        each.sum::<u16>().into()
    }
}

/// Compares a label of the usual length in two overlapping steps, which need no call.
#[inline(always)]
pub fn starts_with(text: &[u8], label: &[u8]) -> bool {
    #[inline(always)]
    fn ends_match<const BYTES: usize>(one: &[u8], other: &[u8]) -> bool {
        (one.first_chunk::<BYTES>() == other.first_chunk())
            & (one.last_chunk::<BYTES>() == other.last_chunk())
    }
    let Some(start) = text.get(..label.len()) else { return false };
    match label.len() {
        8..16 => ends_match::<8>(start, label),
        16..32 => ends_match::<16>(start, label),
        32..64 => ends_match::<32>(start, label),
        _ => start == label,
    }
}

/// How many first bytes are equal. It may miss the last few.
#[inline(always)]
fn common_start(one: &[u8], other: &[u8]) -> usize {
    let mut same = 0;
    for (one, other) in one.as_chunks::<STEP_BYTES>().0.iter().zip(other.as_chunks().0) {
        if one != other {
            let difference = u128::from_le_bytes(*one) ^ u128::from_le_bytes(*other);
            return same + difference.trailing_zeros() as usize / 8;
        }
        same += STEP_BYTES;
    }
    same
}

/// How many last bytes are equal. It may miss the first few.
#[inline(always)]
fn common_end(one: &[u8], other: &[u8]) -> usize {
    let mut same = 0;
    let steps = one.as_rchunks::<STEP_BYTES>().1.iter().rev();
    for (one, other) in steps.zip(other.as_rchunks().1.iter().rev()) {
        if one != other {
            let difference = u128::from_le_bytes(*one) ^ u128::from_le_bytes(*other);
            return same + difference.leading_zeros() as usize / 8;
        }
        same += STEP_BYTES;
    }
    same
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
    use treering_core::{KeyScheme, Labels, ZONE_LABEL};

    use super::*;
    use crate::{
        identity::Hasher,
        recorded::RECORDED_BY,
        replica::{REPLICA_LABEL, REPLICA_LIST_LABEL},
    };

    #[test]
    fn a_series_has_the_same_identity_after_any_other_and_comes_back_whole() {
        let names = ["__name__", "A", "code", "instance", "job", "le", "pod", "zône", ZONE_LABEL];
        let rare_names = [RECORDED_BY, REPLICA_LABEL, REPLICA_LIST_LABEL];
        let long = "é".repeat(40);
        let huge = "h".repeat(40_000);
        // Some values end as a packed label does.
        let values = ["", "a", "b_bucket", "le", "x\x03job\x01a", "\x03pod\x01a", "è", "é", &long];
        let mut siblings = 0;
        for seed in 0..300 {
            let random = &mut StdRng::seed_from_u64(seed);
            let scheme = [KeyScheme::ByJob, KeyScheme::ByName][seed as usize % 2];
            let fillers = Vec::from_iter((0..seed % 50).map(|number| format!("f{number}")));
            let mut series = Labels::from_pairs(fillers.iter().map(|name| (&**name, "filler")));
            let mut hasher = Hasher::new("tenant");
            let mut elder = Labels::default();
            for _ in 0..300 {
                for _ in 0..random.random_range(0..3) {
                    series = match random.random_range(0..100) {
                        0 => series.with("le", &huge),
                        1 => series.with(rare_names.choose(random).unwrap(), "le"),
                        2..20 => series.with(rare_names.choose(random).unwrap(), ""),
                        _ => series
                            .with(names.choose(random).unwrap(), values.choose(random).unwrap()),
                    };
                }
                let found = hasher.identify(series.packed(), scheme);
                let alone = Hasher::new("tenant").identify(series.packed(), scheme);
                assert_eq!((found.hash, found.key), (alone.hash, alone.key), "{seed} {series}");
                let Some(overlap) = found.overlap else {
                    elder = series.clone();
                    continue;
                };
                siblings += 1;
                let stretches = overlap.around(elder.packed(), overlap.middle(series.packed()));
                let labels = stretches.into_iter().flat_map(LabelsRef::from_packed);
                assert!(labels.eq(series.iter()), "{seed} {series}");
            }
        }
        assert!(siblings > 20_000, "{siblings}");
    }

    #[test]
    fn a_label_that_differs_in_any_one_byte_is_told_apart() {
        for length in 1..80 {
            let label = vec![b'a'; length];
            assert!(starts_with(&[b'a'; 80], &label) && !starts_with(&label[1..], &label));
            for at in 0..length {
                let mut text = [b'a'; 80];
                text[at] = b'b';
                assert!(!starts_with(&text, &label), "{at} of {length}");
            }
        }
    }

    #[test]
    fn a_bucket_keeps_only_its_bound() {
        let bucket = |le| {
            let labels = [("__name__", "wait_bucket"), ("job", "api"), ("pod", "api-5f6b7-x2x9z")];
            Labels::from_pairs(labels).with("le", le)
        };
        let mut elder = Elder::default();
        elder.replace(bucket("0.5").packed(), |name, _| name != "le");
        let overlap = elder.overlap(bucket("10").packed(), |name| name != "le").unwrap();
        assert_eq!(overlap.middle(bucket("10").packed()), "\x02le\x0210");
    }
}
