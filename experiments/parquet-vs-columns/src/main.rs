//! Stores the same spans and log lines as Parquet and in Treering's own layout, and prints bytes,
//! CPU time and what a cold look-up reads. Run it with `cargo run --release`.

mod lines;
mod spans;
mod table;

use std::time::Duration;

use treering_core::Stats;
use treering_engine::local::Local;
use treering_load::data::SECOND_NS;

const START_NS: i64 = 1_800_000_000 * SECOND_NS;

/// Adds the CPU time that `work` takes to `total`.
async fn timed<T>(total: &mut Duration, work: impl Future<Output = T>) -> T {
    let began = cpu_time::ThreadTime::now();
    let result = work.await;
    *total += began.elapsed();
    result
}

struct Figures {
    stored_bytes: u64,
    /// One pass from rows in memory to a file.
    encoding: Duration,
    look_up_requests: u64,
    look_up_bytes: u64,
    look_up: Duration,
}

impl Figures {
    fn of_treering(local: &Local, encoding: Duration, stats: Stats, look_up: Duration) -> Self {
        let stored_bytes = local.list().iter().map(|file| file.size).sum();
        let (look_up_requests, look_up_bytes) = (stats.requests, stats.bytes_fetched);
        Self { stored_bytes, encoding, look_up_requests, look_up_bytes, look_up }
    }

    fn print(&self, layout: &str, records: usize) {
        println!(
            "{layout:<44} {:>5.1} B {:>5} ns   look-up: {} requests, {:>5} kB, {:.1?}",
            self.stored_bytes as f64 / records as f64,
            self.encoding.as_nanos() / records as u128,
            self.look_up_requests,
            self.look_up_bytes / 1000,
            self.look_up,
        );
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    spans::compare().await?;
    lines::compare().await
}
