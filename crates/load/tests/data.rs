//! The generator's promises, which every checked answer rests on.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::collector::metrics::v1::ExportMetricsServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use prost::Message;
use treering_load::data::{Kind, Line, SECOND_NS, SERIES_PER_POD, Scrape, Spec, Surge, World};
use treering_load::wire::{Batch, Encoding, Request};

const START_NS: i64 = 1_800_000_000 * SECOND_NS;

fn seconds(range: Range<i64>) -> Range<i64> {
    START_NS + range.start * SECOND_NS..START_NS + range.end * SECOND_NS
}

fn world() -> World {
    let surge = Some(Surge { ramp_ns: seconds(60..120), factor: 3, bursts: None, fall_ns: None });
    World::new(Spec { pod_lifetime_ns: 900 * SECOND_NS, surge, ..Spec::larkspur(0.001, START_NS) })
}

fn encode(world: &World, encoding: Encoding, window_ns: Range<i64>) -> Vec<Request> {
    let sources =
        if encoding == Encoding::OtlpTraces { world.lane_count() } else { world.slot_count() };
    Batch { sources: (0..sources).step_by(1), window_ns, request_records: 500 }
        .encode(world, encoding)
}

fn records(world: &World, encoding: Encoding, window: Range<i64>) -> usize {
    encode(world, encoding, seconds(window)).iter().map(|request| request.records).sum()
}

#[test]
fn rates_match_the_spec_and_triple_in_a_surge() {
    let world = world();
    for (encoding, rate) in [
        (Encoding::RemoteWrite1, 3000.0),
        (Encoding::LokiPush, 250.0),
        (Encoding::OtlpTraces, 400.0),
    ] {
        for (window, factor) in [(0..60, 1.0), (120..180, 3.0)] {
            let ratio = records(&world, encoding, window) as f64 / 60.0 / rate / factor;
            assert!((0.9..1.1).contains(&ratio), "{encoding:?} at {factor}: {ratio}");
        }
    }
}

#[test]
fn a_surge_in_bursts_adds_its_pods_in_equal_steps() {
    let mut spec = world().spec;
    spec.surge.as_mut().unwrap().bursts = Some(4);
    let world = World::new(spec);
    let running = |second| {
        let time_ns = START_NS + second * SECOND_NS;
        (0..world.slot_count()).filter(|&slot| world.is_running(slot, time_ns)).count()
    };
    assert_eq!([59, 60, 74, 75, 120].map(running), [90, 135, 135, 180, 270]);
}

#[test]
fn a_fall_changes_nothing_before_it_and_leaves_only_the_usual_pods() {
    let lasting = world();
    let mut spec = world().spec;
    spec.surge.as_mut().unwrap().fall_ns = Some(seconds(150..170));
    let calming = World::new(spec.clone());
    let usual = World::new(Spec { surge: None, ..spec });
    for encoding in [Encoding::RemoteWrite1, Encoding::LokiPush, Encoding::OtlpTraces] {
        let bodies = |world, window| -> Vec<_> {
            encode(world, encoding, seconds(window)).into_iter().map(|sent| sent.body).collect()
        };
        assert!(bodies(&calming, 110..140) == bodies(&lasting, 110..140), "{encoding:?}");
        assert!(bodies(&calming, 170..200) == bodies(&usual, 170..200), "{encoding:?}");
        let falling = |world| records(world, encoding, 150..170);
        let ratio = falling(&calming) as f64 / falling(&usual) as f64;
        assert!((1.5..2.5).contains(&ratio), "{encoding:?}: {ratio}");
        let parts = (150..170).map(|second| records(&calming, encoding, second..second + 1));
        assert_eq!(parts.sum::<usize>(), falling(&calming), "{encoding:?}");
    }
}

#[test]
fn adjacent_windows_share_no_record_and_miss_none() {
    let world = world();
    for encoding in [Encoding::RemoteWrite2, Encoding::OtlpLogs, Encoding::OtlpTraces] {
        let parts: usize =
            (55..75).map(|second| records(&world, encoding, second..second + 1)).sum();
        assert_eq!(parts, records(&world, encoding, 55..75), "{encoding:?}");
    }
}

#[test]
fn counters_fall_only_when_the_pod_is_replaced() {
    let world = world();
    let mut earlier = Scrape::default();
    let mut later = Scrape::default();
    let mut replaced = 0;
    for (slot, number) in (0..20).flat_map(|slot| (0..300).map(move |number| (slot, number))) {
        world.scrape(slot, number, &mut earlier);
        world.scrape(slot, number + 1, &mut later);
        assert!(earlier.time_ms < later.time_ms);
        if earlier.pod.name != later.pod.name {
            replaced += 1;
            continue;
        }
        for index in (0..SERIES_PER_POD)
            .filter(|&index| world.series(later.pod.service, index).kind != Kind::Gauge)
        {
            assert!(
                earlier.values[index] <= later.values[index],
                "series {index} of slot {slot} at {number}"
            );
        }
    }
    assert!(replaced > 10);
}

#[test]
fn series_and_service_names_are_distinct_and_labels_sorted() {
    let world = World::new(Spec::larkspur(1.0, START_NS));
    assert_eq!(
        world.services.iter().map(|service| &service.name).collect::<HashSet<_>>().len(),
        6000
    );
    let mut scrape = Scrape::default();
    for slot in 0..100 {
        world.scrape(slot, 0, &mut scrape);
        let series: HashSet<Vec<_>> = (0..SERIES_PER_POD)
            .map(|index| world.series_labels(&scrape.pod, index).collect())
            .collect();
        assert_eq!(series.len(), SERIES_PER_POD);
        assert!(series.iter().all(|labels| labels.is_sorted()));
    }
}

#[test]
fn a_unique_word_is_in_one_line_and_json_lines_parse() {
    let world = world();
    let mut line = Line::default();
    let mut words = HashSet::new();
    for (slot, number) in (0..90).flat_map(|slot| (0..200).map(move |number| (slot, number))) {
        world.line(slot, number, &mut line);
        if let Some(word) = line.unique_word.clone() {
            assert!(words.insert(line.text[word].to_owned()));
        }
        if line.text.starts_with('{') {
            serde_json::from_str::<serde_json::Value>(&line.text).unwrap();
        }
    }
    assert!(words.len() > 5000);
}

#[test]
fn otlp_bodies_decode_and_traces_are_whole_trees_spread_over_requests() {
    let world = world();
    for request in encode(&world, Encoding::OtlpMetrics, seconds(0..6)) {
        assert!(
            !ExportMetricsServiceRequest::decode(&*request.body)
                .unwrap()
                .resource_metrics
                .is_empty()
        );
    }
    for request in encode(&world, Encoding::OtlpLogs, seconds(0..6)) {
        let groups = ExportLogsServiceRequest::decode(&*request.body).unwrap().resource_logs;
        assert_eq!(
            groups.iter().map(|group| group.scope_logs[0].log_records.len()).sum::<usize>(),
            request.records
        );
    }
    let mut request_of = HashMap::new();
    let mut children = Vec::new();
    for (index, request) in encode(&world, Encoding::OtlpTraces, seconds(0..10)).iter().enumerate()
    {
        let groups = ExportTraceServiceRequest::decode(&*request.body).unwrap().resource_spans;
        for span in
            groups.into_iter().flat_map(|group| group.scope_spans).flat_map(|scoped| scoped.spans)
        {
            assert!(request_of.insert((span.trace_id.clone(), span.span_id), index).is_none());
            children.extend(
                (!span.parent_span_id.is_empty())
                    .then_some(((span.trace_id, span.parent_span_id), index)),
            );
        }
    }
    assert!(children.iter().filter(|(parent, index)| request_of[parent] != *index).count() > 100);
}
