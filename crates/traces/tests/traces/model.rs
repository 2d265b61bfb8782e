//! Compares the store with a plain set of spans, through random writes, retries and upkeep.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value::Value};
use prost::Message;
use treering_core::{
    Key, KeyRange, KeySet, MatchOp, Matcher, Query, Selectors, Tenant, TimeRange, Timestamp,
    Workspace,
};
use treering_engine::{Phase, Shard, local::Local};
use treering_traces::{Field, Filter, Place, Reader, Search, SpanEngine, Spans, Test, TraceId};

use crate::{
    random::{KEYS, Random, TIME_SPAN, WORDS},
    support::*,
};

const TRACES: u64 = 400;
const PLACES: [Place; 5] = [
    Place::SpanAttribute,
    Place::ResourceAttribute,
    Place::ScopeAttribute,
    Place::EventAttribute,
    Place::LinkAttribute,
];

/// A span's ids, start and duration, and each field's items and encoded values.
type Row = (TraceId, i64, u64, u64, u64, Vec<Vec<(Option<u32>, Vec<u8>)>>);
type Model = BTreeMap<Vec<u8>, Single>;

fn values(single: &Single, field: &Field) -> Vec<(Option<u32>, AnyValue)> {
    let span = single.span();
    let scope = single.0.scope_spans[0].scope.as_ref().unwrap();
    let of = |item, attributes: &[KeyValue]| -> Vec<_> {
        let found = attributes.iter().filter(|pair| pair.key == field.key);
        found.map(|pair| (item, pair.value.clone().unwrap())).collect()
    };
    let one = |item, value| (item, AnyValue { value: Some(value) });
    let events = || (0..).map(Some).zip(&span.events);
    match field.place {
        Place::SpanAttribute => of(None, &span.attributes),
        Place::ResourceAttribute => of(None, &single.0.resource.as_ref().unwrap().attributes),
        Place::ScopeAttribute => of(None, &scope.attributes),
        Place::EventAttribute => events().flat_map(|(n, event)| of(n, &event.attributes)).collect(),
        Place::LinkAttribute => {
            (0..).zip(&span.links).flat_map(|(n, link)| of(Some(n), &link.attributes)).collect()
        }
        Place::Name => vec![one(None, Value::StringValue(span.name.clone()))],
        Place::Kind => vec![one(None, Value::IntValue(span.kind.into()))],
        Place::ScopeName => vec![one(None, Value::StringValue(scope.name.clone()))],
        Place::StatusCode => {
            vec![one(None, Value::IntValue(span.status.as_ref().unwrap().code.into()))]
        }
        Place::EventName => {
            events().map(|(n, e)| one(n, Value::StringValue(e.name.clone()))).collect()
        }
        other => unreachable!("{other:?} is never drawn"),
    }
}

/// Of a key that stands twice, filters and look-ups go by the first.
fn first_values(single: &Single, field: &Field) -> Vec<(Option<u32>, AnyValue)> {
    let mut all = values(single, field);
    all.dedup_by_key(|(item, _)| *item);
    all
}

fn test_passes(test: &Test, value: &AnyValue, in_array: bool) -> bool {
    match (test, &value.value) {
        (Test::Present, _) => true,
        (Test::Str(matcher), Some(Value::StringValue(text))) => matcher.matches(text),
        (Test::Str(_), _) => false,
        (_, Some(Value::ArrayValue(array))) if !in_array => {
            array.values.iter().any(|element| test_passes(test, element, true))
        }
        (Test::Text(matcher), Some(Value::StringValue(text))) => matcher.matches(text),
        (_, None | Some(Value::BytesValue(_))) if *test == Test::Text(Matcher::equal("", "")) => {
            // The only bytes whose base64 is among the words are the empty ones.
            !matches!(&value.value, Some(Value::BytesValue(bytes)) if !bytes.is_empty())
        }
        (Test::Number { min, max }, Some(Value::IntValue(n))) => {
            (*min..=*max).contains(&(*n as f64))
        }
        (Test::Number { min, max }, Some(Value::DoubleValue(n))) => (*min..=*max).contains(n),
        (Test::Bool(wanted), Some(Value::BoolValue(truth))) => wanted == truth,
        _ => false,
    }
}

fn passes(single: &Single, filter: &Filter) -> bool {
    match filter {
        Filter::All => true,
        Filter::And(all) => all.iter().all(|filter| passes(single, filter)),
        Filter::Or(any) => any.iter().any(|filter| passes(single, filter)),
        Filter::Not(filter) => !passes(single, filter),
        Filter::Root => single.span().parent_span_id.is_empty(),
        Filter::Duration { min_nanos, max_nanos } => {
            (*min_nanos..=*max_nanos).contains(&row(single, &[]).4)
        }
        Filter::Field(field, test) => {
            let values = first_values(single, field);
            let is_nameless = values.is_empty() && *field == Field::service();
            is_nameless && *test == Test::Text(Matcher::equal("", ""))
                || values.iter().any(|(_, value)| test_passes(test, value, false))
        }
    }
}

fn row(single: &Single, fields: &[Field]) -> Row {
    let span = single.span();
    let id = |bytes: &[u8]| bytes.try_into().map_or(0, u64::from_be_bytes);
    let encoded =
        |field| values(single, field).iter().map(|(n, v)| (*n, v.encode_to_vec())).collect();
    let duration = span.end_time_unix_nano.saturating_sub(span.start_time_unix_nano);
    let start = span.start_time_unix_nano as i64;
    let cells = fields.iter().map(encoded).collect();
    (single.trace_id(), start, id(&span.span_id), id(&span.parent_span_id), duration, cells)
}

fn rows(spans: &Spans) -> Vec<Row> {
    let all = spans.traces.iter().flat_map(|(id, rows)| rows.clone().map(move |row| (*id, row)));
    let all = all.map(|(id, at)| {
        let cells = spans.columns.iter().map(|column| {
            let values = column.all(at).map(|value| value.to_otlp().encode_to_vec());
            values.enumerate().map(|(n, value)| (column.items(at).get(n).copied(), value)).collect()
        });
        let duration = spans.durations_nanos[at];
        (
            id,
            spans.starts[at].0,
            spans.span_ids[at],
            spans.parent_ids[at],
            duration,
            cells.collect(),
        )
    });
    all.collect()
}

fn field(random: &mut Random) -> Field {
    match random.below(4) {
        0 => random
            .pick(&[
                Place::Name,
                Place::Name,
                Place::Kind,
                Place::ScopeName,
                Place::StatusCode,
                Place::EventName,
            ])
            .into(),
        1 => Field::service(),
        _ => Field::new(random.pick(&PLACES), random.pick(&KEYS)),
    }
}

fn filter(random: &mut Random, depth: u32) -> Filter {
    let test = match random.below(if depth == 0 { 9 } else { 13 }) {
        0 => return Filter::All,
        1 => return Filter::Root,
        2 => return Filter::Duration { min_nanos: random.pick(&[0, 1000]), max_nanos: SECOND / 2 },
        3 => Test::Present,
        4 => Test::Bool(true),
        5 => Test::Number { min: 1.0, max: random.pick(&[1.0, 200.0]) },
        6 => Test::Text(Matcher::new("", MatchOp::Regex, "v1.*|/user.*|cart").unwrap()),
        7 | 8 => Test::Text(Matcher::equal("", random.pick(&WORDS))),
        9 | 10 => return Filter::And((0..2).map(|_| filter(random, depth - 1)).collect()),
        _ => return Filter::Or((0..random.below(4)).map(|_| filter(random, depth - 1)).collect()),
    };
    Filter::Field(field(random), test)
}

fn time(random: &mut Random) -> TimeRange {
    let mut ends = [0; 2].map(|_| Timestamp((START + random.below(TIME_SPAN)) as i64));
    ends.sort();
    if random.below(2) == 0 { TimeRange::ALL } else { TimeRange::new(ends[0], ends[1]) }
}

async fn check_search(reader: &Reader, spans: &[&Single], search: Search) {
    let is_match = |single: &Single| {
        let start = Timestamp(single.span().start_time_unix_nano as i64);
        search.time.contains(start) && passes(single, &search.filter)
    };
    let mut traces: BTreeSet<_> =
        spans.iter().filter(|s| is_match(s)).map(|s| s.trace_id()).collect();
    for filter in &search.required {
        traces =
            &traces & &spans.iter().filter(|s| passes(s, filter)).map(|s| s.trace_id()).collect();
    }
    let wanted = spans.iter().filter(|s| match search.whole_traces {
        true => traces.contains(&s.trace_id()),
        false => is_match(s),
    });
    let mut expected: Vec<_> = wanted.map(|single| row(single, &search.fields)).collect();

    let units = reader.search(search.clone()).await.unwrap();
    assert!(units.is_sorted_by(|a, b| a.time().end >= b.time().end));
    let mut found = Vec::new();
    let mut listed = 0;
    for unit in split_units(reader, search.clone()).await {
        let time = unit.time();
        let spans = unit.read().await.unwrap();
        for (_, rows) in &spans.traces {
            assert!(rows.clone().is_sorted_by_key(|row| (spans.starts[row], spans.span_ids[row])));
            assert!(spans.starts[rows.clone()].iter().any(|&start| time.contains(start)));
        }
        listed += spans.traces.len();
        found.extend(rows(&spans));
    }
    expected.sort();
    found.sort();
    assert_eq!(found.len(), expected.len(), "{search:?}");
    assert!(found == expected, "{search:?}");
    assert!(!search.whole_traces || listed == traces.len());
}

/// Whole traces that need only some spans have each of those once, also from outside the time.
async fn check_needed(reader: &Reader, spans: &[&Single]) {
    let start = |single: &Single| Timestamp(single.span().start_time_unix_nano as i64);
    let Some(middle) = spans.get(spans.len() / 2).map(|single| start(single)) else { return };
    let time = TimeRange::new(middle, Timestamp::MAX);
    for filter in [Filter::Root, Filter::Field(Field::service(), Test::Present)] {
        let passing = spans.iter().filter(|single| passes(single, &filter));
        let in_time = passing.clone().filter(|single| time.contains(start(single)));
        let traces: BTreeSet<_> = in_time.map(|single| single.trace_id()).collect();
        let expected = passing.filter(|single| traces.contains(&single.trace_id())).count();
        let needed = filter.clone();
        let fields = vec![Field::service()];
        let search = Search {
            time,
            filter: filter.clone(),
            needed,
            fields,
            whole_traces: true,
            ..Search::default()
        };
        let mut found = 0;
        for unit in split_units(reader, search).await {
            let spans = unit.read().await.unwrap();
            let passes = |&row: &usize| match filter {
                Filter::Root => spans.parent_ids[row] == 0,
                _ => !spans.columns[0].codes(row).is_empty(),
            };
            found += (0..spans.starts.len()).filter(passes).count();
        }
        assert_eq!(found, expected, "{filter:?}");
    }
}

async fn check_tags(reader: &Reader, spans: &[&Single], random: &mut Random) {
    let field = field(random);
    let time = time(random);
    let service = Test::Text(Matcher::equal("", random.pick(&WORDS)));
    let filter = match random.below(3) {
        0 => Filter::All,
        1 => Filter::Field(Field::service(), service),
        _ => filter(random, 1),
    };
    let in_time = || spans.iter().filter(|s| time.contains(Timestamp(row(s, &[]).1)));
    let expected = in_time().filter(|s| passes(s, &filter)).flat_map(|s| first_values(s, &field));
    let expected: BTreeSet<_> = expected.map(|(_, value)| value.encode_to_vec()).collect();
    let found = reader.tag_values(time, &field, &filter, usize::MAX).await.unwrap();
    let mut found: Vec<_> = found.iter().map(|value| value.to_otlp().encode_to_vec()).collect();
    found.sort();
    assert!(found.iter().eq(&expected), "{field:?} where {filter:?} in {time:?}");
    let few = reader.tag_values(time, &field, &filter, 2).await.unwrap();
    assert_eq!(few.len(), expected.len().min(2));

    let names = reader.tag_names(time).await.unwrap();
    for field in PLACES.iter().flat_map(|&place| KEYS.map(|key| Field::new(place, key))) {
        let is_present = in_time().any(|s| !values(s, &field).is_empty());
        assert_eq!(names.contains(&field), is_present, "{field:?} in {time:?}");
    }
}

async fn check(local: &Local, tenant: &Tenant, model: &Model, random: &mut Random) {
    check_as(local, &query(tenant), model, random).await;
    check_confined(local, tenant, model, &mut Random::new(model.len() as u64)).await;
}

/// A confined reader must find what any reader would if the other spans had never been sent.
async fn check_confined(local: &Local, tenant: &Tenant, model: &Model, random: &mut Random) {
    let mut matcher = || {
        let label = random.pick(&["a", "http_url", "service_name"]);
        let op = random.pick(&[MatchOp::Equal, MatchOp::NotEqual, MatchOp::NotEqual]);
        Matcher::new(label, op, random.pick(&WORDS[1..])).unwrap()
    };
    let selectors = vec![vec![matcher()], vec![matcher(), matcher()]];
    let allows = |single: &Single, matcher: &Matcher| {
        let field = Field::new(Place::ResourceAttribute, matcher.name().replace('_', "."));
        let has = |test| passes(single, &Filter::Field(field.clone(), test));
        let is_equal = has(Test::Str(Matcher::equal("", matcher.value())));
        match matcher.op() {
            MatchOp::Equal => is_equal,
            _ => !is_equal && (!has(Test::Present) || has(Test::Str(matcher.clone()))),
        }
    };
    let mut visible = model.clone();
    visible.retain(|_, single| {
        selectors.iter().any(|selector| selector.iter().all(|matcher| allows(single, matcher)))
    });
    let confinement = [(tenant.clone(), Selectors::new(selectors.into_iter().map(Ok)).unwrap())]
        .into_iter()
        .collect();
    check_as(local, &query(tenant).confined(confinement), &visible, random).await;
}

async fn check_as(local: &Local, query: &Query, model: &Model, random: &mut Random) {
    let tenant = query.tenant();
    let key = |id: &TraceId| Key::trace(tenant.seed(), id);
    let keys = match random.below(5) {
        0 => {
            [KeyRange::new(Key(random.below(1 << 63)), Key(u64::MAX / 4 * 3))].into_iter().collect()
        }
        1 => KeySet::from(key(&trace_id(random.below(TRACES)))),
        _ => KeySet::all(),
    };
    let spans: Vec<_> = model.values().filter(|s| keys.contains(key(&s.trace_id()))).collect();
    let reader = Reader::new(Shard { keys, ..local.shard(&query.renewed()) });

    let ids: Vec<_> = (0..TRACES + 5).filter(|_| random.below(3) == 0).map(trace_id).collect();
    for (id, trace) in ids.iter().zip(reader.decoded_traces(&ids).await.unwrap()) {
        let mut found = split(trace);
        found.sort_by_cached_key(Single::bytes);
        let expected = spans.iter().copied().filter(|single| single.trace_id() == *id);
        let same = found.iter().map(Single::bytes).eq(expected.clone().map(Single::bytes));
        assert!(same, "found {found:#?}, expected {:#?}", expected.collect::<Vec<_>>());
    }
    let count = spans.iter().filter(|single| ids.contains(&single.trace_id())).count();
    assert_eq!(reader.trace_columns(&ids, &[]).await.unwrap().starts.len(), count);

    for whole_traces in [false, false, true] {
        let time = time(random);
        let filter = filter(random, 2);
        let fields = vec![field(random), field(random)];
        let required = (0..random.below(2)).map(|_| self::filter(random, 1)).collect();
        check_search(
            &reader,
            &spans,
            Search {
                counts: None,
                time,
                filter,
                fields,
                whole_traces,
                required,
                needed: Filter::All,
                parent_ids: true,
            },
        )
        .await;
    }
    check_needed(&reader, &spans).await;
    let reader = Reader::new(local.shard(&query.renewed()));
    let spans = Vec::from_iter(model.values());
    for _ in 0..4 {
        check_tags(&reader, &spans, random).await;
    }
}

async fn run(seed: u64) {
    let small = SpanEngine { settled_bytes: 20_000, index_file_entries: 10 };
    let engine = if seed.is_multiple_of(3) { small } else { SpanEngine::default() };
    let mut random = Random::new(seed);
    let local = Local::new(Arc::new(engine)).await.unwrap();
    // So little memory cuts flushes, jobs and dictionaries into many pieces.
    let local = if seed % 4 == 1 {
        local.within(Workspace { bytes: 4 << 10 << (seed % 7) })
    } else {
        local
    };
    for epoch in 1..=random.below(3) {
        let start = Timestamp((START + epoch * TIME_SPAN / 3) as i64);
        local.scale(start, 1 + random.below(3) as u32).await.unwrap();
    }
    let tenants = [Tenant::default(), Tenant::new("other").unwrap()];
    let mut models = [Model::new(), Model::new()];
    let mut sent = Vec::<Single>::new();
    for step in 0..60 {
        let tenant = usize::from(random.below(4) == 0);
        let mut spans = Vec::new();
        for _ in 0..random.below(12) {
            // Mostly in order of time, as spans really come.
            let trace = if random.below(20) == 0 {
                random.below(TRACES)
            } else {
                6 * step + random.below(12)
            };
            spans.extend(random.spans(trace));
        }
        for _ in 0..random.below(8).min(sent.len() as u64) {
            let mut again = sent[random.below(sent.len() as u64) as usize].clone();
            if random.below(4) == 0 {
                again.span_mut().name.push('!');
            }
            spans.extend([again.clone(), again]);
        }
        assert!(send(&local, &tenants[tenant], request(&spans)).await.is_empty());
        models[tenant].extend(spans.iter().map(|single| (single.bytes(), single.clone())));
        sent.extend(spans);

        // Each read seals a chunk, and enough of them are packed.
        if step % 12 == 9 {
            for again in sent
                .iter()
                .rev()
                .take(40)
                .filter(|again| models[tenant].contains_key(&again.bytes()))
                .cycle()
                .take(33)
            {
                send(&local, &tenants[tenant], request(std::slice::from_ref(again))).await;
                Reader::new(local.shard(&query(&tenants[tenant])))
                    .search(Search::default())
                    .await
                    .unwrap();
            }
            local.tidy().await.unwrap();
            check(&local, &tenants[tenant], &models[tenant], &mut random).await;
        }
        match random.below(16) {
            0..7 => local.flush().await.unwrap(),
            7 => local.reopen().await.unwrap(),
            8 | 9 => local.compact(Phase::Live).await.unwrap(),
            10 if seed.is_multiple_of(2) => local.compact(Phase::Closed).await.unwrap(),
            _ => {}
        }
        if step % 12 == 11 {
            check(&local, &tenants[tenant], &models[tenant], &mut random).await;
        }
    }
    local.flush().await.unwrap();
    let distinct: u64 = models.iter().map(|model| model.len() as u64).sum();
    assert_eq!(local.verify().await.unwrap(), distinct);
    local.compact(Phase::Closed).await.unwrap();
    assert_eq!(local.verify().await.unwrap(), distinct);
    for (tenant, model) in tenants.iter().zip(&models) {
        check(&local.cold(), tenant, model, &mut random).await;
    }
}

#[tokio::test]
async fn every_read_agrees_with_a_set_of_the_spans_sent() {
    for seed in 0..seeds(12) {
        println!("seed {seed}");
        run(seed).await;
    }
}
