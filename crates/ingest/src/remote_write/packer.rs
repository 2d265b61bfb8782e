//! Packs a series' labels as they arrive. Nearly every sender sorts them and keeps them short, so
//! that is the fast path.

use treering_core::{
    Labels, LabelsRef, Reason, Result,
    proto::{Fields, Malformed, Value},
    varint,
};

use super::unreadable;
use crate::{
    decoded::excerpt,
    label_set::{Clash, LabelSet},
    lines::text,
    samples::{Refused, Samples},
};

/// Packing stops here, far past the limit on labels, however often 2.0 repeats a long symbol.
const MAX_PACKED_BYTES: usize = 1 << 20;
/// Text shorter than this has a length of one byte when packed.
const SHORT_TEXT_BYTES: usize = 64;
/// The fast path packs into a buffer of its own, while it has filled less than this.
const QUICK_BYTES: usize = 1 << 10;
/// Enough to read a short name and value with fixed-size copies, whatever their length bytes say.
const WINDOW_BYTES: usize = 4 + 2 * (SHORT_TEXT_BYTES + 2);

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    /// Out of order, repeated or empty.
    Irregular,
    BadReference,
    Unreadable,
}

pub(super) struct Packer<'a> {
    /// What every name and value is a slice of.
    body: &'a [u8],
    /// The labels are in `quick[..length]` if `packed` is empty.
    quick: [u8; QUICK_BYTES + WINDOW_BYTES],
    length: usize,
    packed: Vec<u8>,
    count: usize,
    previous: &'a [u8],
    flaw: Flaw,
    slow: LabelSet,
}

/// A name's first eight bytes as a number that sorts as names do, from its text and what follows.
#[inline(always)]
fn head_of(padded: &[u8], length: usize) -> u64 {
    let head = u64::from_be_bytes(padded[..8].try_into().expect("it has that length"));
    head & !u64::MAX.unbounded_shr(8 * length as u32)
}

impl<'a> Packer<'a> {
    pub fn new(body: &'a [u8]) -> Self {
        let (length, packed, count, previous, slow) = Default::default();
        let (quick, flaw) = ([0; QUICK_BYTES + WINDOW_BYTES], Flaw::None);
        Self { body, quick, length, packed, count, previous, flaw, slow }
    }

    #[inline]
    fn clear(&mut self) {
        self.packed.clear();
        (self.length, self.count, self.previous, self.flaw) = (0, 0, &[], Flaw::None);
    }

    #[inline(always)]
    fn offset_of(&self, text: &[u8]) -> usize {
        text.as_ptr().addr().wrapping_sub(self.body.as_ptr().addr())
    }

    /// Packs one short label, from a name and a value with what follows each in the body. Copying
    /// all that takes no call and no branch. Returns the new length.
    #[inline(always)]
    fn put_quick(&mut self, mut at: usize, texts: [(&[u8], usize); 2]) -> usize {
        for (padded, length) in texts {
            self.quick[at] = length as u8;
            self.quick[at + 1..][..SHORT_TEXT_BYTES].copy_from_slice(&padded[..SHORT_TEXT_BYTES]);
            at += 1 + length;
        }
        at
    }

    /// Takes labels from the front of a 1.0 message while they are short, in order and as senders
    /// usually encode them. Returns the rest.
    #[inline]
    fn take_quick_v1(&mut self, message: &'a [u8]) -> &'a [u8] {
        let (body, start) = (self.body, self.offset_of(message));
        let (mut at, end, mut length, mut count) = (start, start + message.len(), 0, 0);
        let (mut last_head, mut last_name) = (0, &body[..0]);
        while let Some(window) = body.get(at..).and_then(<[u8]>::first_chunk::<WINDOW_BYTES>)
            && length < QUICK_BYTES
        {
            let name = usize::from(window[3]) % SHORT_TEXT_BYTES;
            let value = usize::from(window[5 + name]) % SHORT_TEXT_BYTES;
            let (whole, head) = (name + value + 4, head_of(&window[4..], name));
            let is_usual = (window[..4] == [0x0a, whole as u8, 0x0a, name as u8])
                & (window[4 + name..][..2] == [0x12, value as u8])
                & (whole < 0x80)
                & (value > 0)
                & (at + 2 + whole <= end);
            if !is_usual || (head <= last_head && window[4..4 + name] <= *last_name) {
                break;
            }
            length = self.put_quick(length, [(&window[4..], name), (&window[6 + name..], value)]);
            (last_head, last_name) = (head, &window[4..4 + name]);
            (at, count) = (at + 2 + whole, count + 1);
        }
        (self.length, self.count, self.previous) = (length, count, last_name);
        &body[at..end]
    }

    /// The same for the references of a 2.0 message.
    #[inline]
    fn take_quick_v2<'r>(&mut self, mut references: &'r [u8], symbols: &[&'a [u8]]) -> &'r [u8] {
        let (body, mut length, mut count) = (self.body, 0, 0);
        let (mut last_head, mut last_name) = (0, &body[..0]);
        let short = |references: &mut &[u8]| {
            let symbol = symbols.get(varint::take(references)? as usize)?;
            let at = symbol.as_ptr().addr().wrapping_sub(body.as_ptr().addr());
            let padded = body.get(at..)?.first_chunk::<SHORT_TEXT_BYTES>()?;
            (1..SHORT_TEXT_BYTES).contains(&symbol.len()).then_some((&padded[..], symbol.len()))
        };
        while length < QUICK_BYTES {
            let mut rest = references;
            let Some((name, value)) = short(&mut rest).zip(short(&mut rest)) else { break };
            let head = head_of(name.0, name.1);
            if head <= last_head && name.0[..name.1] <= *last_name {
                break;
            }
            length = self.put_quick(length, [name, value]);
            (last_head, last_name, references, count) = (head, &name.0[..name.1], rest, count + 1);
        }
        (self.length, self.count, self.previous) = (length, count, last_name);
        references
    }

    fn push(&mut self, name: &'a [u8], value: &[u8]) {
        self.packed.extend_from_slice(&self.quick[..std::mem::take(&mut self.length)]);
        self.count += 1;
        if self.packed.len() < MAX_PACKED_BYTES {
            if self.flaw == Flaw::None && (self.previous >= name || value.is_empty()) {
                self.flaw = Flaw::Irregular;
            }
            self.previous = name;
            Labels::pack_bytes(&mut self.packed, name, value);
        }
    }

    /// Reads a 1.0 message's labels, and returns its other fields, among which labels may be.
    #[inline]
    pub fn read_v1(&mut self, message: &'a [u8]) -> Fields<'a> {
        self.clear();
        let rest = Fields(self.take_quick_v1(message));
        if !matches!(rest.0, [0x12, length @ ..0x80, one @ ..] if one.len() == usize::from(*length))
            && self.take_rest_v1(rest.clone()).is_err()
        {
            self.flaw = Flaw::Unreadable;
        }
        rest
    }

    /// A name or value of another type is an error, since skipping it could make two series one.
    fn take_rest_v1(&mut self, fields: Fields<'a>) -> Result<(), Malformed> {
        for field in fields {
            let label = match field? {
                (1, Value::Bytes(label)) => label,
                (1, _) => return Err(Malformed),
                _ => continue,
            };
            let (mut name, mut value) = (&label[..0], &label[..0]);
            for field in Fields(label) {
                match field? {
                    (1, Value::Bytes(text)) => name = text,
                    (2, Value::Bytes(text)) => value = text,
                    (1 | 2, _) => return Err(Malformed),
                    _ => {}
                }
            }
            self.push(name, value);
        }
        Ok(())
    }

    #[inline]
    pub fn read_v2(&mut self, message: &[u8], symbols: &[&'a [u8]]) {
        self.clear();
        if self.take_v2(message, symbols).is_err() {
            self.flaw = Flaw::Unreadable;
        }
    }

    #[inline]
    fn take_v2(&mut self, message: &[u8], symbols: &[&'a [u8]]) -> Result<(), Malformed> {
        let mut name = None;
        let take = |packer: &mut Self, name: &mut Option<&'a [u8]>, reference: u64| {
            match (symbols.get(reference as usize), name.take()) {
                (Some(value), Some(name)) => packer.push(name, value),
                (Some(&symbol), None) => *name = Some(symbol),
                (None, _) => packer.flaw = Flaw::BadReference,
            }
        };
        for field in Fields(message) {
            match field? {
                (1, Value::Bytes(mut references)) => {
                    if self.count == 0 && name.is_none() {
                        references = self.take_quick_v2(references, symbols);
                    }
                    while !references.is_empty() {
                        take(self, &mut name, varint::take(&mut references).ok_or(Malformed)?);
                    }
                }
                (1, Value::Varint(reference)) => take(self, &mut name, reference),
                (1, _) => return Err(Malformed),
                _ => {}
            }
        }
        if name.is_some() {
            self.flaw = Flaw::BadReference;
        }
        Ok(())
    }

    pub fn copied_bytes(&self) -> usize {
        self.length + self.packed.len()
    }

    #[inline]
    pub fn labels(&mut self) -> Result<LabelsRef<'_>, Refused> {
        let malformed = |cause: String| Err((Reason::Malformed, cause));
        let packed = if self.packed.is_empty() { &self.quick[..self.length] } else { &self.packed };
        if self.flaw == Flaw::Unreadable {
            return Err(unreadable("a label, or its series,"));
        }
        if self.flaw == Flaw::BadReference {
            return malformed("label references are odd in number, or past the symbol table".into());
        }
        if packed.len() >= MAX_PACKED_BYTES {
            return Err((Reason::TooLarge, format!("labels come to over {MAX_PACKED_BYTES} bytes")));
        }
        let Ok(packed) = simdutf8::basic::from_utf8(packed) else {
            return malformed(format!("labels are not UTF-8: {:?}", excerpt(&text(packed))));
        };
        let labels = LabelsRef::from_packed(packed);
        if self.flaw == Flaw::None {
            return Ok(labels);
        }
        self.slow.clear();
        for (name, value) in labels {
            if name.is_empty() {
                return malformed(format!("the label of value {:?} has no name", excerpt(value)));
            }
            self.slow.push(name, value);
        }
        if let Some(name) = self.slow.repeated_name() {
            return malformed(format!("a series has the label {:?} twice", excerpt(name)));
        }
        Ok(self.slow.pack(Clash::LastWins))
    }

    #[inline]
    pub fn start_series(&mut self, samples: &mut Samples<'_>) -> Result<LabelsRef<'_>> {
        let (count, copied) = (self.count, self.copied_bytes());
        match self.labels() {
            Ok(labels) => {
                if copied > labels.packed().len() {
                    samples.expand(copied - labels.packed().len())?;
                }
                samples.series(&labels, count).map(|()| labels)
            }
            Err(refused) => {
                samples.expand(copied)?;
                samples.refuse_series(refused);
                Ok(LabelsRef::default())
            }
        }
    }
}
