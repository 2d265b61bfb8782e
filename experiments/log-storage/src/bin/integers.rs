//! Bits and encoding time of integer columns: Pcodec's own search, byte planes, and the product.

use log_storage::timed;
use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_columns::{Effort, Encoder};

const ROWS: usize = 4096;

fn byte_planes(values: &[i64]) -> usize {
    let least = values.iter().min().unwrap();
    let offsets: Vec<_> = values.iter().map(|value| value - least).collect();
    let deltas = values.windows(2).map(|pair| pair[1] - pair[0]);
    let deltas: Vec<_> = deltas.map(|delta| (delta << 1) ^ (delta >> 63)).collect();
    let length = |values: &&Vec<i64>| values.iter().map(|v| 64 - v.leading_zeros()).sum::<u32>();
    let values = [&offsets, &deltas].into_iter().min_by_key(length).unwrap();
    let mut zstd = zstd::bulk::Compressor::new(1).unwrap();
    let planes = (0..8).map(|at| values.iter().map(|v| (v >> (8 * at)) as u8).collect::<Vec<_>>());
    let planes = planes.filter(|plane| plane.iter().any(|&byte| byte != 0));
    planes.map(|plane| zstd.compress(&plane).unwrap().len()).sum()
}

fn pcodec_auto(values: &[i64]) -> usize {
    pco::standalone::simple_compress(values, &pco::ChunkConfig::default()).unwrap().len()
}

fn product(values: &[i64]) -> usize {
    let mut out = Vec::new();
    Encoder::new(Effort::Tight).integers(values, &mut out);
    out.len()
}

fn main() {
    let rng = &mut StdRng::seed_from_u64(1);
    let pool: Vec<i64> = (0..500).map(|_| rng.random_range(0..1 << 32)).collect();
    let mut clock = 1_799_151_747_000_000_000;
    let mut column = |value: &mut dyn FnMut(f64) -> i64| -> Vec<_> {
        (0..ROWS).map(|_| value(rng.random())).collect()
    };
    let columns = [
        ("status", column(&mut |u| [200, 404, 503][usize::from(u > 0.9) + usize::from(u > 0.98)])),
        ("duration", column(&mut |u| (12e3 * (u / (1.0 - u)).sqrt()) as i64)),
        ("address", column(&mut |u| pool[(u * u * 500.0) as usize])),
        (
            "time",
            column(&mut |u| {
                clock += (-u.ln() * 1e4) as i64 * 1000;
                clock
            }),
        ),
    ];
    println!("bits and ns a value: Pcodec's search, byte planes, product");
    for (name, values) in columns {
        print!("{name:10}");
        for codec in [pcodec_auto, byte_planes, product] {
            let (bytes, nanos) = timed(|| codec(&values));
            print!(" | {:5.2} {:4.0}", 8.0 * bytes as f64 / ROWS as f64, nanos / ROWS as f64);
        }
        println!();
    }
}
