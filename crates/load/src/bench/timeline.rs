//! A run as CSV, one line a second, for plotting.

use itertools::Itertools;

use super::record::{Record, Second};
use super::summary::{LATE_WRITE, STALLED_WRITE};
use crate::data::{SECOND_NS, Signal};

/// The columns that need no other second.
fn columns(second: &Second) -> [(&'static str, f64); 29] {
    let flow = second.flow();
    let nodes = second.nodes_use();
    let stores = second.stores_use();
    let acknowledged =
        |signal| second.flows.get(&signal).map_or(0, |flow| flow.acknowledged) as f64;
    let dashboards = second.dashboards();
    let generators = second.generators.values();
    let most = |values: Vec<f64>| values.into_iter().fold(0.0, f64::max);
    [
        ("samples", acknowledged(Signal::Metrics)),
        ("lines", acknowledged(Signal::Logs)),
        ("spans", acknowledged(Signal::Traces)),
        ("retries", flow.retries as f64),
        ("dropped", flow.dropped as f64),
        ("ack_p50_ms", flow.latencies.percentile_ms(50)),
        ("ack_p99_ms", flow.latencies.percentile_ms(99)),
        ("writes", flow.latencies.count() as f64),
        ("late_writes_percent", flow.latencies.percent_above(LATE_WRITE)),
        ("writes_over_1500_ms", flow.latencies.count_above(STALLED_WRITE) as f64),
        ("dashboards", dashboards.latencies.count() as f64),
        ("dashboard_p99_ms", dashboards.latencies.percentile_ms(99)),
        ("dashboards_failed", dashboards.failed.count() as f64),
        ("dashboards_wrong", dashboards.wrong as f64),
        ("nodes_up", most(generators.clone().map(|generator| generator.gateways as f64).collect())),
        ("cores", nodes.cpu_s()),
        ("memory_bytes", nodes.memory_bytes as f64),
        ("busiest_node_cores", most(second.nodes.values().map(|node| node.cpu_s()).collect())),
        ("behind_s", second.behind_s()),
        (
            "busiest_generator_cores",
            most(generators.map(|generator| generator.process.cpu_s()).collect()),
        ),
        ("generator_delay_p99_ms", flow.own_delays.percentile_ms(99)),
        ("sent_bytes", flow.sent_bytes as f64),
        ("puts", stores.counts.put + stores.counts.list),
        ("gets", stores.counts.get + stores.counts.head),
        (
            "busiest_store_cores",
            most(second.stores.values().map(|store| store.process.cpu_s()).collect()),
        ),
        ("store_delay_p99_ms", stores.own_delays.percentile_ms(99)),
        ("store_upload_p99_ms", stores.uploads.percentile_ms(99)),
        ("healthy_write_max_ms", flow.healthy_max_ms as f64),
        ("healthy_query_max_ms", dashboards.healthy_max_ms as f64),
    ]
}

pub fn csv(record: &Record) -> String {
    let names = columns(&Second::default()).iter().map(|(name, _)| name).join(",");
    let start_s = record.run.data_ns.start / SECOND_NS;
    let mut writing = 0;
    let lines = record.seconds.iter().map(|(unix_s, second)| {
        let values = columns(second).iter().map(|(_, value)| value).join(",");
        writing = second.writing_nodes.unwrap_or(writing);
        format!("{unix_s},{values},{writing},{}\n", unix_s - start_s)
    });
    format!("unix_s,{names},nodes_writing,second\n") + &lines.collect::<String>()
}
