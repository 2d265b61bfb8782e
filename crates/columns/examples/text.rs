//! Size and speed of the text codec on files of lines, beside zstd on the same blocks.
//!
//! `cargo run --release -p treering-columns --example text -- FILE...`

use std::time::Instant;

use treering_columns::{Effort, Encoder, Text};

const BLOCK_ROWS: usize = 8192;

/// The result, and the least nanoseconds of several runs.
fn timed<T>(mut work: impl FnMut() -> T) -> (T, f64) {
    let runs = (0..5).map(|_| {
        let start = Instant::now();
        (work(), start.elapsed().as_nanos() as f64)
    });
    runs.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there are runs")
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("per line:              raw  zstd-3    ns | tight filters    ns  decode ns");
    for path in std::env::args().skip(1) {
        let file = std::fs::read(&path)?;
        let lines: Vec<_> = file.split(|&byte| byte == b'\n').collect();
        let mut sums = [0.0; 7];
        for rows in lines.chunks(BLOCK_ROWS) {
            let strings = rows.iter().copied().collect();
            let joined = rows.join(&b'\n');
            let (zstd, zstd_ns) = timed(|| zstd::bulk::compress(&joined, 3));
            let ((tight, sieve), tight_ns) = timed(|| {
                let mut stored = Vec::new();
                let sieve = Encoder::new(Effort::Tight).text(&strings, &[], &mut stored);
                (stored, sieve)
            });
            let all: Vec<_> = (0..rows.len() as u32).collect();
            let (decoded, decode_ns) = timed(|| Text::open(&tight, rows.len())?.render(&all, &[]));
            assert!(decoded?.iter().eq(rows.iter().copied()));
            let sizes = [joined.len(), zstd?.len(), tight.len(), sieve.lanes.concat().len()];
            let figures =
                sizes.map(|size| size as f64).into_iter().chain([zstd_ns, tight_ns, decode_ns]);
            sums.iter_mut()
                .zip(figures)
                .for_each(|(sum, figure)| *sum += figure / lines.len() as f64);
        }
        let [raw, zstd, tight, filters, zstd_ns, tight_ns, decode_ns] = sums;
        let name = path.rsplit('/').next().unwrap_or_default();
        println!(
            "{name:20} {raw:5.0} {zstd:7.1} {zstd_ns:5.0} | \
             {tight:5.1} {filters:7.1} {tight_ns:5.0} {decode_ns:10.0}"
        );
    }
    Ok(())
}
