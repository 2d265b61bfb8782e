//! Turns protobuf spans, resources and scopes into canonical records, in one borrowing pass.
//!
//! Fields may come in any order, and defaults may be spelled out: the record is the same.

use opentelemetry_proto::tonic::common::v1::EntityRef;
use prost::Message;
use treering_columns::cursor::put_bytes;
use treering_core::{
    Reason, Timestamp,
    proto::{
        Fields, Malformed,
        Value::{Bytes, Fixed32, Fixed64, Varint},
    },
};

use super::body::Body;
use crate::{
    MAX_NESTING, Place,
    record::RecordBuilder,
    rows::Header,
    value::{Type, put_number},
};

/// The largest span, resource or scope, as protobuf.
pub const MAX_SPAN_BYTES: usize = 8 << 20;
/// The most attributes and other values in one, with its events and links.
pub const MAX_SPAN_VALUES: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Protobuf,
    TraceId,
    SpanId,
    ParentId,
    NoStart,
    StartOverflows,
    Utf8,
    Nesting,
    Size,
    Values,
    Forbidden,
}

impl From<Malformed> for Fault {
    fn from(_: Malformed) -> Self {
        Self::Protobuf
    }
}

impl Fault {
    pub fn reason(self) -> Reason {
        match self {
            Self::NoStart => Reason::NoTimestamp,
            Self::StartOverflows => Reason::TooNew,
            Self::Nesting | Self::Size | Self::Values => Reason::TooLarge,
            Self::Forbidden => Reason::Forbidden,
            _ => Reason::Malformed,
        }
    }

    /// Follows "the span", "its resource" or "its scope".
    pub fn describe(self) -> String {
        match self {
            Self::Protobuf => "is not valid protobuf".into(),
            Self::TraceId => "needs a trace id of 16 bytes, not all zero".into(),
            Self::SpanId => "needs a span id of 8 bytes, not all zero".into(),
            Self::ParentId => "has a parent span id that is neither empty nor 8 bytes".into(),
            Self::NoStart => "has no start time".into(),
            Self::StartOverflows => "starts after the year 2262".into(),
            Self::Utf8 => "has a name, key or string that is not valid UTF-8".into(),
            Self::Nesting => format!("nests arrays or maps more than {MAX_NESTING} deep"),
            Self::Size => format!("is larger than {} MiB", MAX_SPAN_BYTES >> 20),
            Self::Values => format!("has more than {MAX_SPAN_VALUES} attributes and other values"),
            Self::Forbidden => "lies outside these credentials' selectors".into(),
        }
    }
}

type Shredded<T = ()> = Result<T, Fault>;

#[derive(Default)]
pub(crate) struct Shredder<'a> {
    pub out: RecordBuilder,
    body: Body<'a>,
    /// The field number and bytes of the attributes, events and links of the message in hand.
    later: Vec<(u32, &'a [u8])>,
}

impl<'a> Shredder<'a> {
    /// The shredder is quickest on messages that lie within `body`.
    pub fn new(body: &'a [u8]) -> Self {
        Self { body: Body(body), ..Self::default() }
    }

    /// Shreds the resource of a `ResourceSpans`.
    pub fn resource(&mut self, message: &'a [u8]) -> Shredded {
        self.begin();
        let mut dropped = 0;
        let mut url = &b""[..];
        let mut size = 0;
        for field in Fields(message) {
            match field? {
                (1, Bytes(resource)) => {
                    size = check_size(size + resource.len())?;
                    for field in Fields(resource) {
                        match field? {
                            (1, Bytes(pair)) => self.attribute(Place::ResourceAttribute, pair)?,
                            (2, Varint(count)) => dropped = count,
                            (3, Bytes(entity)) => self.later.push((3, entity)),
                            (..=3, _) => return Err(Fault::Protobuf),
                            _ => {}
                        }
                    }
                }
                (3, Bytes(text)) => url = text,
                _ => {}
            }
        }
        check_size(size + url.len())?;
        for (_, entity) in self.later.drain(..) {
            let entity = EntityRef::decode(entity).map_err(|_| Fault::Protobuf)?;
            self.out.push(Place::ResourceEntity, Type::Bytes, b"", &entity.encode_to_vec());
        }
        self.count(Place::ResourceDroppedAttributes, dropped);
        self.optional_text(Place::ResourceSchemaUrl, url)?;
        self.end()
    }

    /// Shreds the scope of a `ScopeSpans`.
    pub fn scope(&mut self, message: &'a [u8]) -> Shredded {
        self.begin();
        let [mut name, mut version, mut url] = [&b""[..]; 3];
        let mut dropped = 0;
        let mut size = 0;
        for field in Fields(message) {
            match field? {
                (1, Bytes(scope)) => {
                    size = check_size(size + scope.len())?;
                    for field in Fields(scope) {
                        match field? {
                            (1, Bytes(text)) => name = text,
                            (2, Bytes(text)) => version = text,
                            (3, Bytes(pair)) => self.attribute(Place::ScopeAttribute, pair)?,
                            (4, Varint(count)) => dropped = count,
                            (..=4, _) => return Err(Fault::Protobuf),
                            _ => {}
                        }
                    }
                }
                (3, Bytes(text)) => url = text,
                _ => {}
            }
        }
        check_size(size + url.len())?;
        self.text(Place::ScopeName, name)?;
        self.text(Place::ScopeVersion, version)?;
        self.count(Place::ScopeDroppedAttributes, dropped);
        self.optional_text(Place::ScopeSchemaUrl, url)?;
        self.end()
    }

    /// Shreds a span, whose first values are its name and kind. Its keys are left for the caller to check
    /// for UTF-8, once per layout.
    pub fn span(&mut self, message: &'a [u8]) -> Shredded<Header> {
        self.begin();
        check_size(message.len())?;
        let [mut trace, mut id, mut parent, mut state, mut name, mut status] = [&b""[..]; 6];
        let [mut kind, mut code, mut start, mut end, mut flags] = [0; 5];
        let mut dropped = [0; 3];
        let mut has_children = false;
        for field in Fields(message) {
            match field? {
                (1, Bytes(bytes)) => trace = bytes,
                (2, Bytes(bytes)) => id = bytes,
                (3, Bytes(text)) => state = text,
                (4, Bytes(bytes)) => parent = bytes,
                (5, Bytes(text)) => name = text,
                (6, Varint(number)) => kind = number,
                (7, Fixed64(time)) => start = time,
                (8, Fixed64(time)) => end = time,
                (number @ (9 | 11 | 13), Bytes(child)) => {
                    has_children |= number != 9;
                    self.later.push((number, child));
                    if self.later.len() > MAX_SPAN_VALUES {
                        return Err(Fault::Values);
                    }
                }
                (number @ (10 | 12 | 14), Varint(n)) => dropped[number as usize / 2 - 5] = n,
                (15, Bytes(message)) => {
                    for field in Fields(message) {
                        match field? {
                            (2, Bytes(text)) => status = text,
                            (3, Varint(number)) => code = number,
                            (2 | 3, _) => return Err(Fault::Protobuf),
                            _ => {}
                        }
                    }
                }
                (16, Fixed32(bits)) => flags = bits.into(),
                (..=16, _) => return Err(Fault::Protobuf),
                _ => {}
            }
        }
        let read_id = |bytes: &[u8]| bytes.try_into().ok().map(u64::from_be_bytes);
        let header = Header {
            trace_id: trace.try_into().ok().filter(|id| *id != [0; 16]).ok_or(Fault::TraceId)?,
            span_id: read_id(id).filter(|&id| id != 0).ok_or(Fault::SpanId)?,
            parent_id: read_id(parent).or(parent.is_empty().then_some(0)).ok_or(Fault::ParentId)?,
            start: match start {
                0 => return Err(Fault::NoStart),
                start if start >= i64::MAX as u64 => return Err(Fault::StartOverflows),
                start => Timestamp(start as i64),
            },
            end: end as i64,
        };

        self.text(Place::Name, name)?;
        self.out.number(Place::Kind, i64::from(kind as i32) as u64);
        self.out.number(Place::StatusCode, i64::from(code as i32) as u64);
        self.optional_text(Place::StatusMessage, status)?;
        self.optional_text(Place::TraceState, state)?;
        self.count(Place::Flags, flags);
        self.count(Place::DroppedAttributes, dropped[0]);
        self.count(Place::DroppedEvents, dropped[1]);
        self.count(Place::DroppedLinks, dropped[2]);
        if has_children {
            self.later.sort_by_key(|&(number, _)| number);
        }
        for index in 0..self.later.len() {
            match self.later[index] {
                (9, pair) => self.attribute(Place::SpanAttribute, pair)?,
                (11, event) => self.event(event, start)?,
                (_, link) => self.link(link)?,
            }
        }
        self.end().map(|()| header)
    }

    fn event(&mut self, message: &[u8], span_start: u64) -> Shredded {
        let mut time = 0;
        let mut name = &b""[..];
        let mut dropped = 0;
        for field in Fields(message) {
            match field? {
                (1, Fixed64(nanos)) => time = nanos,
                (2, Bytes(text)) => name = text,
                (3, Bytes(_)) => {}
                (4, Varint(count)) => dropped = count,
                (..=4, _) => return Err(Fault::Protobuf),
                _ => {}
            }
        }
        self.out.number(Place::EventOffset, time.wrapping_sub(span_start));
        self.text(Place::EventName, name)?;
        self.count(Place::EventDroppedAttributes, dropped);
        repeated(message, 3).try_for_each(|pair| self.attribute(Place::EventAttribute, pair?))
    }

    fn link(&mut self, message: &[u8]) -> Shredded {
        let [mut trace, mut id, mut state] = [&b""[..]; 3];
        let mut dropped = 0;
        let mut flags = 0;
        for field in Fields(message) {
            match field? {
                (1, Bytes(bytes)) => trace = bytes,
                (2, Bytes(bytes)) => id = bytes,
                (3, Bytes(text)) => state = text,
                (4, Bytes(_)) => {}
                (5, Varint(count)) => dropped = count,
                (6, Fixed32(bits)) => flags = bits.into(),
                (..=6, _) => return Err(Fault::Protobuf),
                _ => {}
            }
        }
        self.out.push(Place::LinkTraceId, Type::Bytes, b"", trace);
        self.out.push(Place::LinkSpanId, Type::Bytes, b"", id);
        self.optional_text(Place::LinkTraceState, state)?;
        self.count(Place::LinkFlags, flags);
        self.count(Place::LinkDroppedAttributes, dropped);
        repeated(message, 4).try_for_each(|pair| self.attribute(Place::LinkAttribute, pair?))
    }

    #[inline(always)]
    fn attribute(&mut self, place: Place, pair: &[u8]) -> Shredded {
        let (key, value) = key_and_value(pair)?;
        if place.in_origin() && !self.body.is_text(key) {
            return Err(Fault::Utf8);
        }
        let kind = match value {
            [0x0a, length @ ..0x80, text @ ..] if text.len() == usize::from(*length) => {
                self.put_text(text).map(|()| Type::Str)?
            }
            _ => put_value(&mut self.out.values, value, MAX_NESTING)?,
        };
        self.out.start_slot(place, kind);
        self.body.put_bytes(&mut self.out.layout, key);
        Ok(())
    }

    #[inline(always)]
    fn put_text(&mut self, text: &[u8]) -> Shredded {
        self.body.put_bytes(&mut self.out.values, text);
        self.body.is_text(text).then_some(()).ok_or(Fault::Utf8)
    }

    #[inline(always)]
    fn text(&mut self, place: Place, text: &[u8]) -> Shredded {
        self.out.slot(place, Type::Str, b"");
        self.put_text(text)
    }

    #[inline(always)]
    fn optional_text(&mut self, place: Place, text: &[u8]) -> Shredded {
        if text.is_empty() { Ok(()) } else { self.text(place, text) }
    }

    /// Adds an unsigned 32-bit field, unless it has its default.
    #[inline(always)]
    fn count(&mut self, place: Place, count: u64) {
        if count as u32 != 0 {
            self.out.number(place, u64::from(count as u32));
        }
    }

    fn begin(&mut self) {
        self.out.clear();
        self.later.clear();
    }

    fn end(&self) -> Shredded {
        if self.out.slots > MAX_SPAN_VALUES { Err(Fault::Values) } else { Ok(()) }
    }
}

/// The messages in one repeated field.
pub(crate) fn repeated(
    message: &[u8],
    wanted: u32,
) -> impl Iterator<Item = Result<&[u8], Malformed>> {
    Fields(message).filter_map(move |field| match field {
        Ok((number, _)) if number != wanted => None,
        Ok((_, Bytes(child))) => Some(Ok(child)),
        _ => Some(Err(Malformed)),
    })
}

fn check_size(bytes: usize) -> Shredded<usize> {
    if bytes <= MAX_SPAN_BYTES { Ok(bytes) } else { Err(Fault::Size) }
}

#[inline(always)]
pub(crate) fn check_text(text: &[u8]) -> Shredded<&[u8]> {
    if text.is_ascii() || str::from_utf8(text).is_ok() { Ok(text) } else { Err(Fault::Utf8) }
}

#[inline(always)]
fn key_and_value(pair: &[u8]) -> Shredded<(&[u8], &[u8])> {
    if let [0x0a, length @ ..0x80, rest @ ..] = pair
        && let Some((key, [0x12, length @ ..0x80, value @ ..])) =
            rest.split_at_checked(usize::from(*length))
        && value.len() == usize::from(*length)
    {
        return Ok((key, value));
    }
    let [mut key, mut value] = [&b""[..]; 2];
    for field in Fields(pair) {
        match field? {
            (1, Bytes(text)) => key = text,
            (2, Bytes(message)) => value = message,
            (..=2, _) => return Err(Fault::Protobuf),
            _ => {}
        }
    }
    Ok((key, value))
}

/// Appends an `AnyValue` as a sized value.
#[inline(always)]
fn put_value(out: &mut Vec<u8>, message: &[u8], depth: usize) -> Shredded<Type> {
    let mut kind = Type::Empty;
    let start = out.len();
    for field in Fields(message) {
        let field = field?;
        if field.0 > 7 {
            continue;
        }
        out.truncate(start);
        kind = match field {
            (1, Bytes(text)) => (put_bytes(out, check_text(text)?), Type::Str).1,
            (2, Varint(truth)) => (put_number(out, (truth != 0).into()), Type::Bool).1,
            (3, Varint(number)) => (put_number(out, number), Type::Int).1,
            (4, Fixed64(bits)) => (put_number(out, bits), Type::Double).1,
            (5, Bytes(list)) => put_elements(out, Type::Array, list, depth)?,
            (6, Bytes(list)) => put_elements(out, Type::Map, list, depth)?,
            (7, Bytes(bytes)) => (put_bytes(out, bytes), Type::Bytes).1,
            _ => return Err(Fault::Protobuf),
        };
    }
    if kind == Type::Empty {
        out.push(0);
    }
    Ok(kind)
}

#[inline(never)]
fn put_elements(out: &mut Vec<u8>, kind: Type, list: &[u8], depth: usize) -> Shredded<Type> {
    let depth = depth.checked_sub(1).ok_or(Fault::Nesting)?;
    let start = out.len();
    for element in repeated(list, 1) {
        let mut element = element?;
        if kind == Type::Map {
            let key;
            (key, element) = key_and_value(element)?;
            out.push(Type::Str as u8);
            put_bytes(out, check_text(key)?);
        }
        let at = out.len();
        out.push(0);
        out[at] = put_value(out, element, depth)? as u8;
    }
    // The length is known only now, and belongs in front.
    let end = out.len();
    treering_columns::cursor::put_varint(out, (end - start) as u64);
    let length_bytes = out.len() - end;
    out[start..].rotate_right(length_bytes);
    Ok(kind)
}
