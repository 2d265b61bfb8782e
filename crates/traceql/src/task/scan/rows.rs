//! Spans as rows, straight from their stored form. Of a key that stands twice, the first value counts,
//! as in TraceQL.

use std::fmt::Write;

use base64::{Engine, prelude::BASE64_STANDARD};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use treering_eval::json::{push_list, push_string};
use treering_scan::{Column, Page, Text, json_number};
use treering_traces::{Entries, MAX_NESTING, Place, Value, WholeSpan};

/// For each of a layout's fields, its key in JSON with a colon, if it is an attribute that counts.
type Keys = Vec<Option<String>>;

pub struct Rows {
    pub page: Page,
    /// Each by [`Entries::number`].
    keys: HashMap<u32, Keys>,
    resources: HashMap<u32, Text>,
    scopes: HashMap<u32, Text>,
    lists: Lists,
}

/// One span's JSON, without the brackets that are still open.
#[derive(Default)]
struct Lists {
    attributes: String,
    events: String,
    links: String,
}

impl Rows {
    pub fn new(page: Page) -> Self {
        let (keys, resources, scopes, lists) = Default::default();
        Self { page, keys, resources, scopes, lists }
    }

    pub fn add(&mut self, span: &WholeSpan) {
        let [
            time,
            duration,
            trace_id,
            span_id,
            parent_id,
            name,
            kind,
            status_code,
            status_message,
            trace_state,
            flags,
            attributes,
            resource,
            scope,
            events,
            links,
        ] = self.page.columns()
        else {
            unreachable!("a span's columns")
        };
        time.integer(span.start.0);
        // As in queries, a span that has no end, or ends before its start, lasts no time.
        duration.integer(span.duration_nanos.max(0));
        add_id(trace_id, &span.trace_id);
        add_id(span_id, &span.span_id.to_be_bytes());
        match span.parent_id {
            0 => parent_id.null(),
            id => add_id(parent_id, &id.to_be_bytes()),
        }
        let known = self.resources.entry(span.resource.number);
        let text =
            known.or_insert_with(|| resource.keep(|out| push_attributes(out, span.resource)));
        resource.repeat(text);
        let known = self.scopes.entry(span.scope.number);
        let text = known.or_insert_with(|| scope.keep(|out| push_scope(out, span.scope)));
        scope.repeat(text);

        let keys = self.keys.entry(span.fields.number).or_insert_with(|| keys_of(span.fields));
        let lists = &mut self.lists;
        let wants_lists = attributes.is_wanted() || events.is_wanted() || links.is_wanted();
        let mut intrinsics = Intrinsics::default();
        for ((place, value), key) in span.fields.values().zip(keys.iter()) {
            if !intrinsics.note(place, value) && wants_lists {
                lists.add(span, place, key.as_deref(), value);
            }
        }
        name.text(intrinsics.name);
        kind.integer(intrinsics.kind);
        status_code.integer(intrinsics.status_code);
        status_message.text(intrinsics.status_message);
        trace_state.text(intrinsics.trace_state);
        flags.integer(intrinsics.flags);
        attributes.write(|out| out.extend(["{", &lists.attributes, "}"]));
        for (column, items) in [(events, &lists.events), (links, &lists.links)] {
            let end = if items.is_empty() { "]" } else { "}}]" };
            column.write(|out| out.extend(["[", items, end]));
        }
        lists.attributes.clear();
        lists.events.clear();
        lists.links.clear();
    }
}

#[derive(Default)]
struct Intrinsics<'a> {
    name: &'a str,
    kind: i64,
    status_code: i64,
    status_message: &'a str,
    trace_state: &'a str,
    flags: i64,
}

impl<'a> Intrinsics<'a> {
    /// Whether the field is one of these.
    fn note(&mut self, place: Place, value: Value<'a>) -> bool {
        let text = || value.as_str().unwrap_or_default();
        let number = || value.as_int().unwrap_or_default();
        match place {
            Place::Name => self.name = text(),
            Place::Kind => self.kind = (number() as i32).into(),
            Place::StatusCode => self.status_code = (number() as i32).into(),
            Place::StatusMessage => self.status_message = text(),
            Place::TraceState => self.trace_state = text(),
            Place::Flags => self.flags = (number() as u32).into(),
            _ => return false,
        }
        true
    }
}

impl Lists {
    /// An event's offset and name, and a link's two ids, come before its attributes.
    fn add(&mut self, span: &WholeSpan, place: Place, key: Option<&str>, value: Value) {
        let Self { attributes, events, links } = self;
        let begin_item = |out: &mut String, opening| {
            out.push_str(if out.is_empty() { "" } else { "}}," });
            out.push_str(opening);
        };
        match (place, value) {
            (Place::SpanAttribute, _) => push_member(attributes, key, value),
            (Place::EventAttribute, _) => push_member(events, key, value),
            (Place::LinkAttribute, _) => push_member(links, key, value),
            (Place::EventOffset, _) => {
                begin_item(events, r#"{"time_ns":"#);
                let nanos = span.start.0.wrapping_add(value.as_int().unwrap_or_default());
                _ = write!(events, "{}", nanos as u64);
            }
            (Place::EventName, _) => {
                events.push_str(r#","name":"#);
                push_value(events, value, 0);
                events.push_str(r#","attributes":{"#);
            }
            (Place::LinkTraceId, Value::Bytes(id)) => {
                begin_item(links, r#"{"trace_id":""#);
                links.push_str(&hex::encode(id));
            }
            (Place::LinkSpanId, Value::Bytes(id)) => {
                links.extend([r#"","span_id":""#, &hex::encode(id), r#"","attributes":{"#]);
            }
            _ => {}
        }
    }
}

fn add_id(column: &mut Column, id: &[u8]) {
    column.write(|out| {
        let digits = &mut [0; 32][..2 * id.len()];
        hex::encode_to_slice(id, digits).expect("it has the right length");
        out.push_str(str::from_utf8(digits).expect("digits are text"));
    });
}

fn keys_of(entries: Entries) -> Keys {
    let mut seen = HashSet::default();
    let mut item = 0;
    let each = entries.keys().map(|(place, key)| {
        item += usize::from(matches!(place, Place::EventOffset | Place::LinkTraceId));
        let set =
            if matches!(place, Place::EventAttribute | Place::LinkAttribute) { item } else { 0 };
        (place.is_attribute() && seen.insert((place, set, key))).then(|| {
            let mut json = String::new();
            push_string(&mut json, key);
            json + ":"
        })
    });
    each.collect()
}

/// Appends to an object that is still open. No value ends with its opening brace.
fn push_member(out: &mut String, key: Option<&str>, value: Value) {
    let Some(key) = key else { return };
    if !out.is_empty() && !out.ends_with('{') {
        out.push(',');
    }
    out.push_str(key);
    push_value(out, value, MAX_NESTING);
}

fn push_attributes(out: &mut String, entries: Entries) {
    out.push('{');
    for ((_, value), key) in entries.values().zip(keys_of(entries)) {
        push_member(out, key.as_deref(), value);
    }
    out.push('}');
}

fn push_scope(out: &mut String, scope: Entries) {
    for (opening, wanted) in
        [(r#"{"name":"#, Place::ScopeName), (r#","version":"#, Place::ScopeVersion)]
    {
        let found = scope.values().find(|&(place, _)| place == wanted);
        out.push_str(opening);
        push_string(out, found.and_then(|(_, value)| value.as_str()).unwrap_or_default());
    }
    out.push_str(r#","attributes":"#);
    push_attributes(out, scope);
    out.push('}');
}

fn push_value(out: &mut String, value: Value, depth: usize) {
    match value {
        Value::Str(text) => push_string(out, text),
        Value::Bool(truth) => out.push_str(if truth { "true" } else { "false" }),
        Value::Int(number) => out.push_str(itoa::Buffer::new().format(number)),
        Value::Double(number) => _ = write!(out, "{}", json_number(number)),
        Value::Bytes(bytes) => push_string(out, &BASE64_STANDARD.encode(bytes)),
        Value::Array(elements) if depth > 0 => {
            push_list(out, ["[", "]"], elements, |out, element| {
                push_value(out, element, depth - 1)
            });
        }
        Value::Map(elements) if depth > 0 => {
            let members = elements.tuples().filter_map(|(key, value)| Some((key.as_str()?, value)));
            push_list(
                out,
                ["{", "}"],
                members.unique_by(|member| member.0),
                |out, (key, value)| {
                    push_string(out, key);
                    out.push(':');
                    push_value(out, value, depth - 1);
                },
            );
        }
        _ => out.push_str("null"),
    }
}
