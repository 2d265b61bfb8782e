//! Round trips of extreme numbers, and damage that a checksum would normally have caught.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::Labels;

use super::{cursor::Cursor, *};
use crate::{histogram::Flat, segment::index::Index};

fn samples<V: Value>(
    random: &mut StdRng,
    max_length: usize,
    mut value: impl FnMut(&mut StdRng, u32) -> V,
) -> Samples<V> {
    let mut samples = Samples::default();
    let mut id = Id::MIN;
    for _ in 0..random.random_range(1..40) {
        let style = random.random_range(0..64);
        let max_step = 1i64 << random.random_range(0..56);
        let mut time = *[i64::MIN, -7, 0, 1 << 41].choose(random).unwrap();
        let mut times = Vec::new();
        let mut values = Vec::new();
        for _ in 0..random.random_range(1..=max_length) {
            times.push(time);
            values.push(value(random, style));
            time += max_step + random.random_range(0..=max_step >> style);
        }
        let step = 1 << random.random_range(0..26);
        id = match random.random_range(0..3) {
            0 => Id { family: id.family + step, group: step, ordinal: 7 },
            1 => Id { group: id.group + step, ordinal: step - 1, ..id },
            _ => Id { ordinal: id.ordinal + step, ..id },
        };
        samples.push(id, &times, &values);
    }
    samples
}

fn number(random: &mut StdRng, style: u32) -> f64 {
    let integer = (random.random::<i64>() >> style) as f64;
    match style % 4 {
        _ if random.random_ratio(1, 50) => {
            *[i64::MIN as f64, 9.3e18, f64::NAN].choose(random).unwrap()
        }
        3 if style % 8 == 3 => (integer % 500.0) / f64::from(random.random_range(1..=style)),
        0 => f64::from_bits(random.random::<u64>() << style),
        1 => integer / 1000.0,
        2 => integer * 0.1,
        _ => integer,
    }
}

fn open<V: Value>(block: &[u8], format: Format, window: Millis) -> Result<V::Opened> {
    V::open(Bytes::copy_from_slice(block), format, window)
}

fn decode<V: Value>(block: &[u8], format: Format) -> Result<Samples<V>> {
    let mut opened = open::<V>(block, format, Millis::ALL)?;
    let mut samples = Samples::default();
    for row in 0..opened.rows() {
        let mut pieces = Pieces::default();
        opened.append(row, &mut pieces)?;
        samples.push(opened.id(row)?, &pieces.times, &pieces.values);
    }
    Ok(samples)
}

fn encode<V: Value>(samples: &Samples<V>, effort: Effort) -> Encoded {
    let mut encoded = Encoded::default();
    V::encode(&samples.runs().collect::<Vec<_>>(), effort, &mut encoded);
    encoded
}

/// Checks a round trip, then damages the block, inside its zstd frame if it has one.
fn check<V: Value>(random: &mut StdRng, samples: &Samples<V>, effort: Effort) {
    let block = encode(samples, effort).block;
    let decoded = decode::<V>(&block, Format::Two).unwrap();
    assert_eq!(decoded.ids, samples.ids);
    assert!(decoded.times == samples.times || V::KIND == Labels::KIND);
    assert!(decoded.values.iter().zip(&samples.values).all(|(a, b)| a.same(b)));

    let plain = inflate(&block).ok();
    for _ in 0..20 {
        let mut bytes = plain.clone().unwrap_or(block.clone());
        let at = random.random_range(0..bytes.len());
        bytes[at] = if random.random() { random.random() } else { 0xff };
        bytes.truncate(if random.random_ratio(1, 8) { at } else { usize::MAX });
        let format = *[Format::One, Format::Two, Format::Two].choose(random).unwrap();
        let _ = Index::decode(&mut Cursor(&bytes), format);
        if plain.is_some() {
            bytes = zstd::bulk::compress(&bytes, 1).unwrap();
        }
        let _ = decode::<V>(&bytes, format);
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
fn any_series_of_a_block_is_read_alone_in_any_order_and_any_window() {
    let mut random = StdRng::seed_from_u64(4);
    for round in 0..400 {
        let mut samples = Samples::default();
        let mut before = Vec::new();
        for ordinal in 0..random.random_range(1..100) {
            let scrape = i64::from(ordinal / 7);
            let style = random.random_range(0..64);
            let times: Vec<_> = (0..=scrape % 4 * 9).map(|tick| scrape + tick * 10).collect();
            // Some follow the series before, as a histogram's buckets do.
            let follows = random.random() && before.len() == times.len();
            let next =
                |at: usize| if follows { before[at] + 1.0 } else { number(&mut random, style) };
            before = (0..times.len()).map(next).collect();
            samples.push(Id { ordinal: 2 * ordinal + 1, ..Id::MIN }, &times, &before);
        }
        let block = encode(&samples, [Effort::Quick, Effort::Packed][round % 2]).block;
        let window =
            Millis { first: random.random_range(-50..150), last: random.random_range(0..400) };
        let mut opened = open::<f64>(&block, Format::Two, window).unwrap();
        let mut next = 0;
        for row in (0..200).map(|_| random.random_range(0..samples.ids.len())) {
            let run = samples.run(row);
            let mut pieces = Pieces::default();
            assert_eq!(opened.find(run.id, &mut next).unwrap(), Some(row));
            assert_eq!(
                opened.find(Id { ordinal: run.id.ordinal - 1, ..run.id }, &mut next).unwrap(),
                None
            );
            opened.append(row, &mut pieces).unwrap();
            let kept = window.among(run.times);
            assert_eq!(pieces.times, run.times[kept.clone()]);
            let bits = |values: &[f64]| Vec::from_iter(values.iter().map(|value| value.to_bits()));
            assert_eq!(bits(&pieces.values), bits(&run.values[kept]));
        }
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

#[test]
fn gauges_that_return_to_their_values_or_are_fractions_take_few_bytes() {
    let random = &mut StdRng::seed_from_u64(1);
    let levels = [(); 20].map(|()| random.random::<f64>());
    let quantiles = Vec::from_iter((0..4000).map(|_| *levels.choose(random).unwrap()));
    let rate =
        |_| f64::from(random.random_range(0..50_000)) / f64::from(random.random_range(1..999));
    let rates = Vec::from_iter((0..4000).map(rate));
    let times = Vec::from_iter(0..400);
    for (values, most_bytes) in [(quantiles, 3000), (rates, 14_000)] {
        let mut samples = Samples::default();
        let mut encoded = Encoded::default();
        for (ordinal, of_series) in (0..).zip(values.chunks(times.len())) {
            samples.push(Id { ordinal, ..Id::MIN }, &times, of_series);
        }
        packed::encode(&Vec::from_iter(samples.runs()), &mut encoded.block);
        assert!(encoded.block.len() < most_bytes, "{}", encoded.block.len());
        assert_eq!(
            decode::<f64>(&[&[1], &encoded.block[..]].concat(), Format::Two).unwrap().values,
            values
        );
    }
}

/// Counters and gauges of some hours, which are scraped together, with jitter and pauses.
fn scraped(random: &mut StdRng, interval_ms: i64, is_plain: bool) -> Samples<f64> {
    let mut samples = Samples::default();
    let mut times = Vec::new();
    for ordinal in 0..32 {
        if ordinal % 8 == 0 {
            let first_ms = random.random_range(-hours::HOUR_MS..hours::HOUR_MS);
            let due = (first_ms..first_ms + 5 * hours::HOUR_MS).step_by(interval_ms as usize);
            let scrape = |due_ms| {
                let late_ms = random.random_range(-90..30).max(0);
                (is_plain || !random.random_ratio(1, 200)).then_some(due_ms + late_ms)
            };
            times = due.filter_map(scrape).collect();
        }
        let style = if is_plain { 63 } else { random.random_range(0..80) };
        let most_step = 1 << (ordinal % 8);
        let mut count = 0.0;
        let value = |_| {
            count += f64::from(random.random_range(0..=most_step));
            match style {
                ..=62 => number(random, style),
                64.. if random.random_ratio(1, 300) => crate::STALE_NAN,
                70.. => count / 100.0,
                _ => count,
            }
        };
        let values = Vec::from_iter((0..times.len()).map(value));
        samples.push(Id { ordinal, ..Id::MIN }, &times, &values);
    }
    samples
}

#[test]
fn a_summary_by_the_half_hour_tells_the_truth_of_each_stretch_and_survives_damage() {
    let mut random = StdRng::seed_from_u64(7);
    for round in 0..40 {
        let samples = scraped(&mut random, [6000, 15_000, 60_000, 400_000][round % 4], false);
        let mut stored = vec![4];
        half_hourly::encode(&Vec::from_iter(samples.runs()), &mut stored);
        let mut opened = open::<f64>(&stored, Format::Two, Millis::ALL).unwrap();
        for row in (0..64).map(|_| random.random_range(0..32)) {
            let run = samples.run(row);
            let mut pieces = Pieces::default();
            opened.append(row, &mut pieces).unwrap();
            let position = |time: &i64| run.times.binary_search(time).unwrap();
            let kept = Vec::from_iter(pieces.times.iter().map(position));
            assert!(kept.iter().zip(&pieces.values).all(|(&at, value)| run.values[at].same(value)));
            let left_out: u32 = pieces.skipped.iter().map(|skipped| skipped.count).sum();
            assert_eq!(kept.len() + left_out as usize, run.times.len());
            for skipped in &pieces.skipped {
                let time = Millis { first: skipped.first_ms, last: skipped.time_ms };
                let all = time.among(run.times);
                let exact = pace::Pace::of(&run.times[all.clone()], &run.values[all.clone()]);
                assert!(skipped.pace.stands_for(exact));
                let fidelity = summary::thin(&run.values[all], &mut Vec::new());
                assert_eq!(skipped.fidelity, fidelity);
                let sum = summary::sum_between(run.values, &kept[time.among(&pieces.times)]);
                let is_summed = skipped.has_sum() && fidelity > summary::Fidelity::Presence;
                assert!(!is_summed || skipped.sum == sum);
            }
        }
        for _ in 0..100 {
            let mut bytes = stored.clone();
            bytes[random.random_range(1..stored.len())] = random.random();
            let _ = decode::<f64>(&bytes, Format::Two);
        }
    }
}

#[test]
fn a_counters_summary_by_the_half_hour_adds_at_most_a_fifth() {
    for interval_ms in [6000, 15_000] {
        let samples = scraped(&mut StdRng::seed_from_u64(8), interval_ms, true);
        let Encoded { block, hourly, .. } = encode(&samples, Effort::Packed);
        assert!(
            (1..=block.len() / 5).contains(&hourly.len()),
            "{} of {}",
            hourly.len(),
            block.len()
        );
    }
}

#[test]
fn an_earlier_releases_hourly_summary_is_read_with_no_pace() {
    // Three of ten samples are kept before the first edge, and one after it. The rest add up to 21.
    let totals = [2, 7 << 3 | 4 | 2, 42];
    let mut stored = [&[3, totals.len() as u8][..], &totals].concat();
    let times = [1000, 4000, 10_000, hours::HOUR_MS];
    plain::encode(
        &[Run { id: Id::MIN, times: &times, values: &[1.0, 9.0, 0.0, 5.0] }],
        &mut stored,
    );
    let mut pieces = Pieces::default();
    open::<f64>(&stored, Format::Two, Millis::ALL).unwrap().append(0, &mut pieces).unwrap();
    let [skipped] = pieces.skipped[..] else { panic!("{:?}", pieces.skipped) };
    assert_eq!((pieces.times, skipped.time_ms), (times.to_vec(), 10_000));
    assert_eq!((skipped.count, skipped.sum, skipped.pace), (7, [21.0, 0.0], pace::Pace::UNKNOWN));
}
