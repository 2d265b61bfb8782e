//! CPU time and bytes of each stage of storing and searching Larkspur's logs, in one database.
//!
//! `cargo run --release -p treering-logs --example log_stages -- [FLUSHES] [SHARE OF THE KEYS]`
//!
//! With `WRITES_ONLY` set, it asks no query.

use std::{sync::Arc, time::Duration};

use cpu_time::ProcessTime;
use treering_core::{
    Batch, Labels, LabelsRef, Matcher, Query, Result, SERVICE_NAME, Sink, Tenant, TimeRange,
    Timestamp,
};
use treering_engine::{Phase, local::Local};
use treering_load::data::{Line, Pod, SECOND_NS, Spec, World};
use treering_logs::{LogBatchBuilder, LogEngine, Order, Prefilter, Select, scan};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START_NS: i64 = 1_799_151_747 * SECOND_NS;
const FLUSH_SECONDS: i64 = 75;
const REQUEST_LINES: usize = 1000;

type Request = Vec<(Labels, Vec<Line>)>;

/// The slots whose streams have keys in the lowest `share` of them.
fn slots_of(world: &World, share: f64) -> Vec<usize> {
    let is_own = |&slot: &usize| {
        let mut pod = Pod::default();
        let mut builder = LogBatchBuilder::new(&Tenant::default());
        world.pod(slot, START_NS, &mut pod);
        builder.stream(Labels::from_sorted(world.stream_labels(&pod)).iter());
        builder.push(Timestamp(START_NS), "", LabelsRef::default());
        (builder.finish().places()[0].0.0 as f64) < share * u64::MAX as f64
    };
    (0..world.slot_count()).filter(is_own).collect()
}

fn requests(world: &World, slots: &[usize], second: i64) -> Vec<Request> {
    let window = START_NS + second * SECOND_NS..START_NS + (second + 1) * SECOND_NS;
    let mut requests = Vec::new();
    let mut room = 0;
    let mut pod = Pod::default();
    for &slot in slots {
        let lines = world.lines(slot).within(&window).map(|number| {
            let mut line = Line::default();
            world.line(slot, number, &mut line);
            line
        });
        let lines: Vec<_> = lines.collect();
        if room == 0 {
            requests.push(Request::new());
            room = REQUEST_LINES;
        }
        room = room.saturating_sub(lines.len());
        world.pod(slot, window.start, &mut pod);
        let labels = Labels::from_sorted(world.stream_labels(&pod));
        requests.last_mut().expect("one is open").push((labels, lines));
    }
    requests
}

async fn timed<T>(total: &mut Duration, work: impl Future<Output = T>) -> T {
    let start = ProcessTime::now();
    let result = work.await;
    *total += start.elapsed();
    result
}

fn stored_bytes(local: &Local) -> f64 {
    local.list().iter().map(|file| file.size as f64).sum()
}

/// Counts a selection's entries, from the index where it can.
async fn count(local: &Local, query: &Query, select: Select) -> Result<u64> {
    let mut entries = 0;
    let counts_only = !select.lines;
    for mut unit in scan(&local.shard(query), select, Order::NewestFirst).await?.units {
        unit.take_tallies(|tally| {
            entries += if counts_only { tally.entries } else { 0 };
            counts_only
        });
        for block in unit.read().await? {
            entries += block?.times().len() as u64;
        }
    }
    Ok(entries)
}

async fn report_queries(local: &Local, service: &str, needles: &[(&str, String)]) -> Result<()> {
    if std::env::var_os("WRITES_ONLY").is_some() {
        return Ok(());
    }
    let all = Select {
        matchers: Vec::new(),
        time: TimeRange::ALL,
        prefilter: Prefilter::All,
        lines: false,
        metadata: Some(Vec::new()),
        limit: None,
    };
    let contains = |text: &str, lines| Select {
        prefilter: Prefilter::Contains(text.into()),
        lines,
        ..all.clone()
    };
    let mut queries = vec![
        ("count", all.clone()),
        ("count of \"failed\"", contains("failed", false)),
        ("lines with \"status=503\"", contains("status=503", true)),
        ("all lines", Select { lines: true, ..all.clone() }),
        ("absent word", contains("OutOfMemory", true)),
    ];
    queries.extend(needles.iter().map(|(name, needle)| (*name, contains(needle, true))));
    let matchers = vec![Matcher::equal(SERVICE_NAME, service)];
    queries.push(("one service's lines", Select { matchers, lines: true, ..all.clone() }));

    println!(
        "{:26} {:>9} {:>8} {:>8} {:>8} {:>6}",
        "CPU ms", "entries", "cold", "warm", "requests", "read %"
    );
    for (name, select) in queries {
        let local = local.cold();
        let query = Query::default();
        let [mut cold, mut warm] = [Duration::ZERO; 2];
        let entries = timed(&mut cold, count(&local, &query, select.clone())).await?;
        timed(&mut warm, count(&local, &Query::default(), select)).await?;
        let [cold, warm] = [cold, warm].map(|time| time.as_secs_f64() * 1e3);
        let requests = query.stats().requests;
        let share = query.stats().bytes_fetched as f64 / stored_bytes(&local);
        println!("{name:26} {entries:9} {cold:8.1} {warm:8.1} {requests:8} {:6.1}", share * 100.0);
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let flushes: i64 = arguments.next().map_or(Ok(8), |text| text.parse())?;
    let share = arguments.next().map_or(Ok(1.0 / 48.0), |text| text.parse())?;
    let world = World::new(Spec::larkspur(1.0, START_NS));
    let slots = slots_of(&world, share);
    let local = Local::new(Arc::new(LogEngine::default().with_plain_bytes(256 << 20))).await?;

    let [mut build, mut write, mut pack, mut flush, mut compact, mut close] = [Duration::ZERO; 6];
    let mut lines = 0.0;
    let mut line_bytes = 0.0;
    let mut trace_id = None;
    let mut word = None;
    for second in 0..flushes * FLUSH_SECONDS {
        for request in requests(&world, &slots, second) {
            let building = async {
                let mut builder = LogBatchBuilder::new(&Tenant::default());
                builder.reserve(REQUEST_LINES * 256);
                for (labels, lines) in &request {
                    builder.stream(labels.iter());
                    for line in lines {
                        builder.push_line(&treering_logs::Line {
                            time: Timestamp(line.time_ns),
                            text: &line.text,
                            metadata: LabelsRef::default(),
                            derived: Some(("detected_level", line.level)),
                            dropped: 0,
                        });
                    }
                }
                Arc::new(builder.finish())
            };
            timed(&mut write, local.write(timed(&mut build, building).await)).await?;
            timed(&mut pack, local.tidy()).await?;
            for line in request.iter().flat_map(|(_, lines)| lines) {
                lines += 1.0;
                line_bytes += line.text.len() as f64;
                trace_id = trace_id.or(line.trace_id);
                let short = line.unique_word.clone().filter(|place| place.len() == 16);
                word = word.or_else(|| short.map(|place| line.text[place].to_owned()));
            }
        }
        if (second + 1) % FLUSH_SECONDS == 0 {
            timed(&mut flush, local.flush()).await?;
            timed(&mut compact, local.compact(Phase::Live)).await?;
        }
    }

    let needles = [
        ("trace id", format!("{:032x}", trace_id.unwrap_or_default())),
        ("16-digit id", word.unwrap_or_default()),
    ];
    let service = &world.services[world.services.len() / 2].name;
    println!("{lines} lines of {:.0} bytes in {} pods", line_bytes / lines, slots.len());
    println!(
        "\nlive: {:.2} bytes a line in {} files",
        stored_bytes(&local) / lines,
        local.list().len()
    );
    report_queries(&local, service, &needles).await?;
    timed(&mut close, local.compact(Phase::Closed)).await?;
    println!(
        "\nclosed: {:.2} bytes a line in {} files",
        stored_bytes(&local) / lines,
        local.list().len()
    );
    report_queries(&local, service, &needles).await?;

    println!("\nCPU ns a line");
    let stages = [
        ("build", build),
        ("write", write),
        ("pack", pack),
        ("flush", flush),
        ("compact", compact),
        ("close", close),
    ];
    for (stage, time) in stages {
        println!("{stage:8} {:6.0}", time.as_nanos() as f64 / lines);
    }
    Ok(())
}
