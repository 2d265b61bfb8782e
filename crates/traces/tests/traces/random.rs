//! Seeded spans that use every OTLP field, with ids and times that collide and trees that are none.

use opentelemetry_proto::tonic::{
    common::v1::{
        AnyValue, ArrayValue, EntityRef, InstrumentationScope, KeyValue, KeyValueList,
        any_value::Value,
    },
    resource::v1::Resource,
    trace::v1::{
        ResourceSpans, ScopeSpans, Span, Status,
        span::{Event, Link},
    },
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::support::{SECOND, START, Single, pair, text, trace_id};

pub const KEYS: [&str; 5] = ["a", "http.url", "", "größe", "service.name"];
pub const WORDS: [&str; 6] = ["", "GET", "cart", "é\0\"", "SELECT * FROM t WHERE id = 007", "1"];
pub const TIME_SPAN: u64 = 3000 * SECOND;

pub struct Random(pub StdRng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed))
    }

    pub fn below(&mut self, limit: u64) -> u64 {
        self.0.random_range(0..limit)
    }

    pub fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        from[self.below(from.len() as u64) as usize]
    }

    fn rarely<T: Default>(&mut self, make: impl FnOnce(&mut Self) -> T) -> T {
        if self.below(8) == 0 { make(self) } else { T::default() }
    }

    fn list<T>(&mut self, longest: u64, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.below(longest + 1)).map(|_| make(self)).collect()
    }

    fn word(&mut self) -> String {
        self.pick(&WORDS).into()
    }

    fn count(&mut self) -> u32 {
        self.rarely(|random| random.pick(&[1, 256, u32::MAX]))
    }

    fn value(&mut self, depth: u32) -> Option<Value> {
        Some(match self.below(if depth == 0 { 12 } else { 14 }) {
            0 => return None,
            1..=4 => Value::StringValue(self.word()),
            5 => Value::StringValue(format!(
                "/user/{:x}?page={}",
                self.below(u64::MAX),
                self.below(99)
            )),
            6 => Value::BoolValue(self.below(2) == 0),
            7 | 8 => Value::IntValue(self.pick(&[0, 1, -1, 200, i64::MIN, i64::MAX])),
            9 => Value::IntValue(self.below(300) as i64),
            10 => Value::DoubleValue(self.pick(&[0.0, -0.0, 1.0, 0.1, f64::NAN, f64::INFINITY])),
            11 => Value::BytesValue(self.list(200, |random| random.below(256) as u8)),
            12 => {
                let values = self.list(3, |random| AnyValue { value: random.value(depth - 1) });
                Value::ArrayValue(ArrayValue { values })
            }
            _ => Value::KvlistValue(KeyValueList { values: self.attributes(depth - 1) }),
        })
    }

    fn attributes(&mut self, depth: u32) -> Vec<KeyValue> {
        self.list(3, |random| pair(random.pick(&KEYS), random.value(depth)))
    }

    fn time(&mut self, around: u64) -> u64 {
        match self.below(40) {
            0 => START + self.below(TIME_SPAN),
            1..10 => around,
            10..20 => around + 1000 * self.below(9000),
            _ => around + self.below(SECOND),
        }
    }

    /// Half of the spans are regular, so that shapes repeat and their contexts fill.
    fn span(&mut self, trace: u64, size: u64, around: u64) -> Span {
        let start = self.time(around);
        let regular = Span {
            trace_id: trace_id(trace).into(),
            span_id: (1 + self.below(2 * size)).to_be_bytes().into(),
            parent_span_id: match self.below(2 * size + 1) {
                0 => Vec::new(),
                id => id.to_be_bytes().into(),
            },
            name: self.pick(&WORDS[..2]).into(),
            start_time_unix_nano: start,
            end_time_unix_nano: match self.below(20) {
                0 => self.pick(&[0, u64::MAX, 1 << 63, start - 1]),
                _ => self.time(start),
            },
            attributes: vec![text("a", &format!("v{}", self.rarely(|random| random.below(50))))],
            status: Some(Status::default()),
            ..Span::default()
        };
        if self.below(2) == 0 {
            return regular;
        }
        let event = |random: &mut Self| Event {
            time_unix_nano: random.pick(&[0, start, start + 77, u64::MAX]),
            name: random.word(),
            attributes: random.attributes(1),
            dropped_attributes_count: random.count(),
        };
        let link = |random: &mut Self| Link {
            trace_id: random.rarely(|random| trace_id(random.below(9)).into()),
            span_id: random.list(8, |random| random.below(256) as u8),
            trace_state: random.rarely(Self::word),
            attributes: random.attributes(1),
            dropped_attributes_count: random.count(),
            flags: random.count(),
        };
        Span {
            trace_state: self.rarely(Self::word),
            flags: self.count(),
            name: self.word(),
            kind: self.pick(&[0, 1, 2, 5, -1, 99]),
            attributes: self.attributes(3),
            dropped_attributes_count: self.count(),
            events: self.list(2, event),
            dropped_events_count: self.count(),
            links: self.rarely(|random| random.list(3, link)),
            dropped_links_count: self.count(),
            status: Some(Status { message: self.rarely(Self::word), code: self.below(3) as i32 }),
            ..regular
        }
    }

    /// Some spans of a trace.
    pub fn spans(&mut self, trace: u64) -> Vec<Single> {
        let around = START + (trace * 7 * SECOND) % (TIME_SPAN - 2 * SECOND);
        let size = self.pick(&[1, 3, 8, 8, 8, 70]);
        self.list(size, |random| {
            let mut attributes = vec![text("service.name", random.pick(&WORDS[..3]))];
            attributes.extend(random.rarely(|random| random.attributes(2)));
            let entity = |random: &mut Self| EntityRef {
                r#type: random.word(),
                id_keys: random.list(2, Self::word),
                ..EntityRef::default()
            };
            let resource = Resource {
                attributes: if random.below(20) == 0 { Vec::new() } else { attributes },
                dropped_attributes_count: random.count(),
                entity_refs: random.rarely(|random| random.list(2, entity)),
            };
            let scope = random.rarely(|random| InstrumentationScope {
                name: random.word(),
                version: random.word(),
                attributes: random.attributes(1),
                dropped_attributes_count: random.count(),
            });
            let spans = vec![random.span(trace, size, around)];
            let schema_url = random.rarely(Self::word);
            Single(ResourceSpans {
                resource: Some(resource),
                scope_spans: vec![ScopeSpans { scope: Some(scope), spans, schema_url }],
                schema_url: random.rarely(Self::word),
            })
        })
    }
}
