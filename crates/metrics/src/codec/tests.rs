//! Round trips of extreme numbers, and damage that a checksum would normally have caught.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::Labels;

use super::*;
use crate::{
    histogram::Flat,
    samples::{Millis, Samples},
    segment::index::Index,
};

fn samples<V: Value>(
    random: &mut StdRng,
    max_length: usize,
    mut value: impl FnMut(&mut StdRng, u32) -> V,
) -> Samples<V> {
    let (mut samples, mut id) = (Samples::default(), 0);
    for _ in 0..random.random_range(1..40) {
        let (style, max_step) = (random.random_range(0..64), 1i64 << random.random_range(0..56));
        let mut time = *[i64::MIN, -7, 0, 1 << 41].choose(random).unwrap();
        for _ in 0..random.random_range(1..=max_length) {
            samples.times.push(time);
            samples.values.push(value(random, style));
            time += max_step + random.random_range(0..=max_step >> style);
        }
        id += 1 << random.random_range(0..58);
        samples.close(id);
    }
    samples
}

fn number(random: &mut StdRng, style: u32) -> f64 {
    let integer = (random.random::<i64>() >> style) as f64;
    match style % 4 {
        _ if random.random_ratio(1, 50) => {
            *[i64::MIN as f64, 9.3e18, f64::NAN].choose(random).unwrap()
        }
        0 => f64::from_bits(random.random::<u64>() << style),
        1 => integer / 1000.0,
        2 => integer * 0.1,
        _ => integer,
    }
}

fn decode<V: Value>(block: &[u8]) -> Result<Samples<V>> {
    let mut gather = Gather::new(Millis::ALL);
    V::decode(block, Wanted::ALL, &mut gather).map(|()| gather.finish())
}

/// Checks a round trip, then damages the block, inside its zstd frame if it has one.
fn check<V: Value>(random: &mut StdRng, samples: &Samples<V>, effort: Effort) {
    let mut block = Vec::new();
    V::encode(&samples.runs().collect::<Vec<_>>(), effort, &mut block);
    let decoded = decode::<V>(&block).unwrap();
    assert_eq!(decoded.ids, samples.ids);
    assert!(decoded.times == samples.times || V::KIND == Labels::KIND);
    assert!(decoded.values.iter().zip(&samples.values).all(|(a, b)| a.same(b)));

    let plain = inflate(&block).ok();
    for _ in 0..20 {
        let mut bytes = plain.clone().unwrap_or(block.clone());
        let at = random.random_range(0..bytes.len());
        bytes[at] = if random.random() { random.random() } else { 0xff };
        bytes.truncate(if random.random_ratio(1, 8) { at } else { usize::MAX });
        let _ = Index::decode(&mut Cursor(&bytes));
        if plain.is_some() {
            bytes = zstd::bulk::compress(&bytes, 1).unwrap();
        }
        let _ = decode::<V>(&bytes);
    }
}

#[test]
fn floats_round_trip_and_survive_damage() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..400 {
        let samples = samples(&mut random, 60, number);
        check(&mut random, &samples, Effort::Quick);
        check(&mut random, &samples, Effort::Packed);
    }
}

#[test]
fn landmarks_lead_to_the_series_that_a_whole_pass_finds() {
    let mut random = StdRng::seed_from_u64(4);
    for _ in 0..200 {
        let (mut samples, mut id) = (Samples::default(), random.random_range(0..2));
        for _ in 0..random.random_range(1..400) {
            let (scrape, style) = (id / 7, random.random_range(0..64));
            for tick in 0..=scrape % 4 {
                samples.times.push((scrape + tick * scrape) as i64);
                samples.values.push(number(&mut random, style));
            }
            samples.close(id);
            id += random.random_range(1..3);
        }
        let mut block = Vec::new();
        f64::encode(&samples.runs().collect::<Vec<_>>(), Effort::Quick, &mut block);
        let one_in = random.random_range(1..100);
        let list: Vec<_> =
            (0..id + 9).filter(|_| random.random_ratio(1, one_in)).zip(0..).collect();
        let [mut whole, mut sparse] = [(); 2].map(|()| Gather::new(Millis::ALL));
        f64::decode(&block, Wanted::Listed(&list), &mut whole).unwrap();
        plain::Landmarks::new(&block).unwrap().read(&block, &list, &mut sparse).unwrap();
        let (whole, sparse) = (whole.finish(), sparse.finish());
        assert_eq!((&whole.ids, &whole.times), (&sparse.ids, &sparse.times));
        assert!(whole.values.iter().zip(&sparse.values).all(|(a, b)| a.same(b)));

        let at = random.random_range(0..block.len());
        block[at] = random.random();
        let mut out = Gather::new(Millis::ALL);
        let _ = plain::Landmarks::new(&block).and_then(|own| own.read(&block, &list, &mut out));
    }
}

#[test]
fn histograms_round_trip_and_survive_damage() {
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..150 {
        let samples = samples(&mut random, 5, |random, style| {
            (0..random.random_range(0..12)).map(|_| number(random, style)).collect::<Flat>()
        });
        check(&mut random, &samples, Effort::Packed);
    }
}

#[test]
fn labels_round_trip_and_survive_damage() {
    let mut random = StdRng::seed_from_u64(3);
    for _ in 0..300 {
        let samples = samples(&mut random, 1, |random, style| {
            let mut text = || ["", "a", "é", &"x".repeat(70)].choose(random).unwrap().to_string();
            let labels: Vec<_> = (0..style % 5).map(|_| (text(), text())).collect();
            Labels::from_sorted([(String::new(), text())].into_iter().chain(labels))
        });
        check(&mut random, &samples, Effort::Quick);
    }
}
