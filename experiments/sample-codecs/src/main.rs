//! Sizes and encoding times of general codecs on 4 hours of 100 Larkspur pods, in blocks of 64
//! series of one name by 800 scrapes. Headers and labels are left out, which flatters them all.
//!
//! `cargo run --release`; compare `stages 100 2400 10` in `crates/metrics/examples`.

use cpu_time::ProcessTime;
use pco::{ChunkConfig, standalone::simple_compress};
use treering_load::data::{SECOND_NS, SERIES_PER_POD, Scrape, Spec, World};

const PODS: usize = 100;
const SCRAPES: u64 = 2400;
const BLOCK_SCRAPES: u64 = 800;
const BLOCK_SERIES: usize = 64;

struct Series {
    name: String,
    times: Vec<i64>,
    values: Vec<f64>,
}

fn pco<T: pco::data_types::Number>(numbers: &[T]) -> usize {
    simple_compress(numbers, &ChunkConfig::default()).unwrap().len()
}

fn zstd_varints(numbers: &[i64]) -> usize {
    let mut bytes = Vec::new();
    for &number in numbers {
        let mut rest = ((number << 1) ^ (number >> 63)) as u64;
        while rest >= 0x80 {
            bytes.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        bytes.push(rest as u8);
    }
    zstd::bulk::compress(&bytes, 3).unwrap().len()
}

fn deltas(numbers: &[i64]) -> Vec<i64> {
    numbers.windows(2).map(|pair| pair[1].wrapping_sub(pair[0])).collect()
}

/// Differences of the values as decimals, or of their bits if no scale is exact.
fn scaled_deltas(series: &Series) -> Vec<i64> {
    let exact = |scale: &f64| series.values.iter().all(|v| (v * scale).round() / scale == *v);
    let integers: Vec<_> = match (0..10).map(|digits| 10f64.powi(digits)).find(exact) {
        Some(scale) => series.values.iter().map(|v| (v * scale).round() as i64).collect(),
        None => series.values.iter().map(|v| v.to_bits() as i64).collect(),
    };
    deltas(&integers)
}

/// The size of Gorilla's XOR coding. It counts bits without writing them.
fn gorilla(series: &Series) -> usize {
    let (mut bits, mut window) = (64, (u32::MAX, 0));
    for pair in series.values.windows(2) {
        let xor = pair[0].to_bits() ^ pair[1].to_bits();
        let (leading, trailing) = (xor.leading_zeros().min(31), xor.trailing_zeros());
        bits += if xor == 0 {
            1
        } else if leading >= window.0 && trailing >= window.1 {
            2 + 64 - window.0 - window.1
        } else {
            window = (leading, trailing);
            13 + 64 - leading - trailing
        };
    }
    bits as usize / 8
}

fn joined<T>(block: &[Series], each: impl Fn(&Series) -> Vec<T>) -> Vec<T> {
    block.iter().flat_map(each).collect()
}

fn distinct_time_steps(block: &[Series]) -> Vec<i64> {
    let mut columns: Vec<_> = block.iter().map(|series| &series.times).collect();
    columns.sort();
    columns.dedup();
    columns.into_iter().flat_map(|times| deltas(times)).collect()
}

type Codec = (&'static str, fn(&[Series]) -> usize);

const CODECS: [Codec; 9] = [
    ("values: Gorilla XOR", |b| b.iter().map(gorilla).sum()),
    ("values: pco on floats, by block", |b| pco(&joined(b, |s| s.values.clone()))),
    ("values: pco on floats, by series", |b| b.iter().map(|s| pco(&s.values)).sum()),
    ("values: scaled deltas, zstd, by series", |b| {
        b.iter().map(|s| zstd_varints(&scaled_deltas(s))).sum()
    }),
    ("values: scaled deltas, zstd, by block", |b| zstd_varints(&joined(b, scaled_deltas))),
    ("values: scaled deltas, pco, by block", |b| pco(&joined(b, scaled_deltas))),
    ("times: deltas, zstd, by series", |b| b.iter().map(|s| zstd_varints(&deltas(&s.times))).sum()),
    ("times: shared columns, deltas, zstd", |b| zstd_varints(&distinct_time_steps(b))),
    ("times: shared columns, deltas, pco", |b| pco(&distinct_time_steps(b))),
];

fn main() {
    let world = World::new(Spec { pods: PODS, ..Spec::larkspur(1.0, 1_800_000_000 * SECOND_NS) });
    let mut totals = [(0, 0.0); CODECS.len()];
    for first in (0..SCRAPES).step_by(BLOCK_SCRAPES as usize) {
        let mut all = Vec::new();
        for slot in 0..PODS {
            let mut scrapes = vec![Scrape::default(); BLOCK_SCRAPES as usize];
            (first..).zip(&mut scrapes).for_each(|(n, scrape)| world.scrape(slot, n, scrape));
            for life in scrapes.chunk_by(|a, b| a.pod.name == b.pod.name) {
                all.extend((0..SERIES_PER_POD).map(|index| Series {
                    name: world.series(life[0].pod.service, index).name.to_owned(),
                    times: life.iter().map(|scrape| scrape.time_ms).collect(),
                    values: life.iter().map(|scrape| scrape.values[index]).collect(),
                }));
            }
        }
        all.sort_by(|a, b| a.name.cmp(&b.name));
        for ((_, codec), (bytes, seconds)) in CODECS.iter().zip(&mut totals) {
            let start = ProcessTime::now();
            *bytes += all.chunks(BLOCK_SERIES).map(codec).sum::<usize>();
            *seconds += start.elapsed().as_secs_f64();
        }
    }
    let samples = (PODS * SERIES_PER_POD) as f64 * SCRAPES as f64;
    for ((name, _), (bytes, seconds)) in CODECS.iter().zip(totals) {
        println!("{:.3} B {:>5.1} ns  {name}", bytes as f64 / samples, seconds * 1e9 / samples);
    }
}
