//! Ways to key 32-digit ids so that a search for a part of one can skip a block.

use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_columns::{Filter, token_hash};

const IDS: usize = 8192;
const SEARCHES: usize = 100_000;

type Keys = fn(&[u8]) -> Vec<u64>;

fn windows(id: &[u8], length: usize) -> impl Iterator<Item = u64> {
    id.windows(length).map(|window| token_hash(window, 0))
}

fn minimizers(id: &[u8]) -> Vec<u64> {
    let least = id.windows(16).filter_map(|span| windows(span, 7).min());
    least.map(|hash| token_hash(&hash.to_le_bytes(), 0)).collect()
}

fn main() {
    // The keys of an id, and the keys of a 16-digit needle of which a block must have one.
    let schemes: [(&str, Keys, Option<Keys>); 4] = [
        ("first 12 digits", |id| windows(id, 12).take(1).collect(), None),
        (
            "8 digits every 9",
            |id| windows(id, 8).skip(8).step_by(9).collect(),
            Some(|needle| windows(needle, 8).collect()),
        ),
        ("minimizers", minimizers, Some(minimizers)),
        ("every 16 digits", |id| windows(id, 16).collect(), Some(|n| windows(n, 16).collect())),
    ];
    let rng = &mut StdRng::seed_from_u64(1);
    let mut id = || format!("{:032x}", rng.random::<u128>()).into_bytes();
    for (name, keys, probes) in schemes {
        let (mut all, mut stored) = ((0..IDS).flat_map(|_| keys(&id())).collect(), Vec::new());
        Filter::encode(&mut all, &mut stored);
        let filter = Filter::decode(&mut stored.as_slice()).unwrap();
        let admits = |needle: &[u8]| {
            probes.is_none_or(|probes| probes(needle).iter().any(|&key| filter.may_contain(key)))
        };
        let read = (0..SEARCHES).filter(|_| admits(&id()[..16])).count();
        println!(
            "{name:18} {:5.2} bytes an id, {:6.2}% of blocks read for an absent 16 digits",
            stored.len() as f64 / IDS as f64,
            100.0 * read as f64 / SEARCHES as f64
        );
    }
}
