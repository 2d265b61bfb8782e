//! Prints the generator's speed and record sizes in each encoding, and a few log lines.

use std::time::Instant;

use treering_load::data::{Line, SECOND_NS, Spec, World};
use treering_load::wire::{Batch, Encoding};

fn main() -> std::io::Result<()> {
    let start_ns = 1_800_000_000 * SECOND_NS;
    let world = World::new(Spec::larkspur(1.0 / 18.0, start_ns));
    let slots = world.slot_count();
    let lanes = world.lane_count();
    for (encoding, sources, step) in [
        (Encoding::RemoteWrite1, slots, 80),
        (Encoding::RemoteWrite2, slots, 80),
        (Encoding::OtlpMetrics, slots, 80),
        (Encoding::LokiPush, slots, 100),
        (Encoding::OtlpLogs, slots, 100),
        (Encoding::OtlpTraces, lanes, 2),
    ] {
        let mut seconds = 0.0;
        let mut records = 0;
        let mut bytes = 0;
        let mut compressed = 0;
        for first in (0..sources).step_by(step) {
            let window_ns = start_ns..start_ns + 6 * SECOND_NS;
            let batch = Batch {
                sources: (first..sources.min(first + step)).step_by(1),
                window_ns,
                request_records: 2000,
            };
            let began = Instant::now();
            let requests = batch.encode(&world, encoding);
            seconds += began.elapsed().as_secs_f64();
            for request in requests {
                records += request.records;
                bytes += request.body.len();
                compressed += zstd::bulk::compress(&request.body, 3)?.len();
            }
        }
        let rate = records as f64 / seconds;
        let size = bytes / records;
        let packed = compressed / records;
        println!(
            "{encoding:?}: {records} records, {rate:.0} a second, {size} bytes each, {packed} with zstd"
        );
    }
    let mut line = Line::default();
    let mut bytes = 0;
    let mut lines = 0;
    for slot in 0..slots {
        for number in world.lines(slot).within(&(start_ns..start_ns + 6 * SECOND_NS)) {
            world.line(slot, number, &mut line);
            bytes += line.text.len();
            lines += 1;
        }
        if slot < 10 {
            println!("{}", line.text);
        }
    }
    println!("lines average {} bytes", bytes / lines);
    Ok(())
}
