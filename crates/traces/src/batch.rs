//! An OTLP request, checked and shredded at the gateway.

use bytes::Bytes;
use treering_core::{
    Batch, Key, Refusals, Result, Selectors, Signal, Tenant, Timestamp,
    proto::{Fields, Value},
};

use crate::{
    otlp::shred::{Fault, Shredder, check_text, repeated},
    part,
    read::may_write,
    record::slots,
    rows::{Rows, Shared},
};

/// The most of a refused span's name that the sender is told.
const SHOWN_NAME_BYTES: usize = 64;

pub struct SpanBatch {
    tenant: Tenant,
    rows: Rows,
    places: Vec<(Key, Timestamp)>,
}

/// The catalog id of a resource or scope, or why its spans are refused.
type Origin = Result<u32, (&'static str, Fault)>;

struct Decoder<'a> {
    seed: u64,
    shredder: Shredder<'a>,
    rows: Rows,
    places: Vec<(Key, Timestamp)>,
    buffer: Vec<u8>,
    /// For each layout, whether its keys are UTF-8, once that is known.
    sound_layouts: Vec<Option<bool>>,
    /// A request repeats its scopes, and often its resources, byte for byte.
    origins: foldhash::HashMap<(&'static str, [&'a [u8]; 2]), Origin>,
}

impl SpanBatch {
    /// Decodes an uncompressed OTLP `ExportTraceServiceRequest`. It fails only if its spans
    /// cannot be told apart: bad ones are refused one by one.
    pub fn decode(tenant: Tenant, body: Bytes) -> Result<(Self, Refusals)> {
        Self::decode_within(tenant, body, None)
    }

    /// Also refuses the spans whose resource lies outside the selectors of a confined sender.
    pub fn decode_within(
        tenant: Tenant,
        body: Bytes,
        allowed: Option<&Selectors>,
    ) -> Result<(Self, Refusals)> {
        let mut refusals = Refusals::default();
        let mut decoder = Decoder {
            seed: tenant.seed(),
            shredder: Shredder::new(&body),
            rows: Rows::default(),
            places: Vec::new(),
            buffer: Vec::with_capacity(body.len() * 5 / 8),
            sound_layouts: Vec::new(),
            origins: Default::default(),
        };
        for of_resource in repeated(&body, 1) {
            let resource = decoder.origin("its resource", of_resource?, |shredder, message| {
                shredder.resource(message)?;
                let is_allowed =
                    allowed.is_none_or(|allowed| may_write(allowed, shredder.out.record()));
                is_allowed.then_some(()).ok_or(Fault::Forbidden)
            });
            for of_scope in repeated(of_resource?, 2) {
                let scope = decoder.origin("its scope", of_scope?, Shredder::scope);
                for span in repeated(of_scope?, 2) {
                    let span = span?;
                    match decoder.span(span, resource, scope) {
                        Ok(()) => {}
                        Err((subject, fault)) => refusals.add(fault.reason(), 1, || {
                            format!("span {:?}: {subject} {}", shown_name(span), fault.describe())
                        }),
                    }
                }
            }
        }
        let Decoder { mut rows, places, buffer, .. } = decoder;
        rows.buffers.push(buffer.into());
        Ok((Self { tenant, rows, places }, refusals))
    }
}

impl<'a> Decoder<'a> {
    fn origin(
        &mut self,
        subject: &'static str,
        message: &'a [u8],
        shred: impl FnOnce(&mut Shredder<'a>, &'a [u8]) -> Result<(), Fault>,
    ) -> Origin {
        let add = || {
            shred(&mut self.shredder, message).map_err(|fault| (subject, fault))?;
            Ok(self.rows.catalog.add_origin(self.shredder.out.record()))
        };
        match spelling(message) {
            Some(spelling) => *self.origins.entry((subject, spelling)).or_insert_with(add),
            None => add(),
        }
    }

    fn span(
        &mut self,
        message: &'a [u8],
        resource: Origin,
        scope: Origin,
    ) -> Result<(), (&'static str, Fault)> {
        let resource = resource?;
        let scope = scope?;
        let header = self.shredder.span(message).map_err(|fault| ("it", fault))?;
        let record = self.shredder.out.record();
        let layout = self.rows.catalog.add_layout(record.layout);
        self.sound_layouts.resize(self.rows.catalog.layouts.values.len(), None);
        let is_sound = || slots(record.layout).all(|slot| check_text(slot.key).is_ok());
        if !*self.sound_layouts[layout as usize].get_or_insert_with(is_sound) {
            return Err(("it", Fault::Utf8));
        }
        let key = Key::trace(self.seed, &header.trace_id);
        let offset = self.buffer.len();
        header.put(&mut self.buffer);
        self.buffer.extend_from_slice(record.values);
        self.rows.push(key, Shared { resource, scope, layout }, &self.buffer, offset);
        self.places.push((key, header.start));
        Ok(())
    }
}

/// The resource or scope of a message and its schema's URL, if they are spelled in the usual way.
fn spelling(message: &[u8]) -> Option<[&[u8]; 2]> {
    let mut pieces = [None; 2];
    for field in Fields(message) {
        if let (number @ (1 | 3), Value::Bytes(bytes)) = field.ok()?
            && pieces[number as usize / 2].replace(bytes).is_some()
        {
            return None;
        }
    }
    Some(pieces.map(Option::unwrap_or_default))
}

fn shown_name(span: &[u8]) -> String {
    let name = repeated(span, 5).flatten().last().unwrap_or_default();
    String::from_utf8_lossy(&name[..name.len().min(SHOWN_NAME_BYTES)]).into()
}

impl Batch for SpanBatch {
    fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    fn signal(&self) -> Signal {
        Signal::Traces
    }

    fn places(&self) -> &[(Key, Timestamp)] {
        &self.places
    }

    fn encode(&self, rows: &[u32], _complete: &[u32]) -> Bytes {
        let rows = rows.iter().map(|&row| &self.rows.rows[row as usize]);
        part::encode(&self.tenant, &self.rows, rows)
    }
}
