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
    samples::{Refused, Samples, length_bit},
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
    /// The [`length_bit`] of each name.
    name_lengths: u64,
    /// The fast path took every label, and found them ASCII.
    is_ascii: bool,
    /// Every symbol of 2.0 is ASCII.
    is_table_ascii: bool,
    symbols: &'a [&'a [u8]],
    /// The symbols that a reference of two bytes can name.
    short_symbols: Vec<Option<Short<'a>>>,
    previous: &'a [u8],
    flaw: Flaw,
    slow: LabelSet,
}

/// A short symbol. Protobuf puts its length just before it, as packed labels do.
struct Short<'a> {
    packed: &'a [u8; SHORT_TEXT_BYTES],
    head: u64,
}

impl<'a> Short<'a> {
    const NONE: Self = Self { packed: &[0; SHORT_TEXT_BYTES], head: 0 };

    fn of(body: &'a [u8], symbol: &[u8]) -> Option<Self> {
        let packed: &[u8; SHORT_TEXT_BYTES] =
            body.get(offset_in(body, symbol).checked_sub(1)?..)?.first_chunk()?;
        let is_short =
            (1..SHORT_TEXT_BYTES).contains(&symbol.len()) && usize::from(packed[0]) == symbol.len();
        is_short.then(|| Self { packed, head: head_of(&packed[1..], symbol.len()) })
    }

    fn text(&self) -> &'a [u8] {
        &self.packed[1..][..self.packed[0].into()]
    }
}

#[inline(always)]
fn offset_in(body: &[u8], text: &[u8]) -> usize {
    text.as_ptr().addr().wrapping_sub(body.as_ptr().addr())
}

/// A name's first eight bytes as a number that sorts as names do, from its text and what follows.
#[inline(always)]
fn head_of(padded: &[u8], length: usize) -> u64 {
    let head = u64::from_be_bytes(padded[..8].try_into().expect("it has that length"));
    head & HEAD_MASKS[length]
}

const HEAD_MASKS: [u64; SHORT_TEXT_BYTES] = {
    let mut masks = [u64::MAX; SHORT_TEXT_BYTES];
    let mut length = 0;
    while length < 8 {
        masks[length] = !(u64::MAX >> (8 * length));
        length += 1;
    }
    masks
};

/// Kept out of line, since a call in the loop would cost it its registers.
#[cold]
#[inline(never)]
fn follows(name: &[u8], previous: &[u8]) -> bool {
    name > previous
}

/// Copies a name and a value, each with its length before it. A fixed size takes no call.
#[inline(always)]
fn put_label<const BYTES: usize>(label: &[u8; WINDOW_BYTES], name: usize, out: &mut [u8]) {
    out[..BYTES].copy_from_slice(&label[3..][..BYTES]);
    out[1 + name..][..BYTES].copy_from_slice(&label[5 + name..][..BYTES]);
}

/// Has no branch that depends on the bytes, or on a last few of them.
#[inline]
fn is_ascii(bytes: &[u8]) -> bool {
    let Some(&last) = bytes.last_chunk() else { return bytes.is_ascii() };
    let words = bytes.as_chunks().0.iter().map(|&chunk| u64::from_ne_bytes(chunk));
    words.fold(u64::from_ne_bytes(last), |all, word| all | word) & u64::from_ne_bytes([0x80; 8])
        == 0
}

impl<'a> Packer<'a> {
    pub fn new(body: &'a [u8], symbols: &'a [&'a [u8]]) -> Self {
        let is_table_ascii = symbols.iter().all(|symbol| symbol.is_ascii());
        let quick = [0; QUICK_BYTES + WINDOW_BYTES];
        let flaw = Flaw::None;
        Self {
            body,
            quick,
            length: 0,
            packed: Default::default(),
            count: 0,
            name_lengths: 0,
            is_ascii: false,
            is_table_ascii,
            symbols,
            short_symbols: symbols
                .iter()
                .take(1 << 14)
                .map(|symbol| Short::of(body, symbol))
                .collect(),
            previous: Default::default(),
            flaw,
            slow: Default::default(),
        }
    }

    #[inline]
    fn clear(&mut self) {
        self.packed.clear();
        self.length = 0;
        self.count = 0;
        self.previous = &[];
        self.flaw = Flaw::None;
        self.name_lengths = 0;
        self.is_ascii = false;
    }

    /// Takes labels from the front of a 1.0 message while they are short, in order and as senders
    /// usually encode them. Returns the rest.
    #[inline]
    fn take_quick_v1(&mut self, message: &'a [u8]) -> &'a [u8] {
        let body = self.body;
        let start = offset_in(self.body, message);
        let mut at = start;
        let end = start + message.len();
        let mut length = 0;
        let mut last_head = 0;
        let mut name_lengths = 0;
        while let Some(window) = body.get(at..).and_then(<[u8]>::first_chunk::<WINDOW_BYTES>)
            && length < QUICK_BYTES
        {
            // The next label's place rests on one load, so that the work on several overlaps.
            let tags = u32::from_le_bytes(*window.first_chunk().expect("it is longer")) as usize;
            let whole = tags >> 8 & 0xff;
            let name = (tags >> 24) % SHORT_TEXT_BYTES;
            let value = whole.wrapping_sub(name + 4);
            let next = at + 2 + whole;
            if tags & 0xc0ff_80ff != 0x000a_000a
                || !(1..SHORT_TEXT_BYTES).contains(&value)
                || window[4 + name..][..2] != [0x12, value as u8]
                || next > end
            {
                break;
            }
            let head = head_of(&window[4..], name);
            if head <= last_head && !follows(&window[4..4 + name], self.previous) {
                break;
            }
            let out = &mut self.quick[length..][..2 * SHORT_TEXT_BYTES];
            if (name | value) < SHORT_TEXT_BYTES / 2 {
                put_label::<{ SHORT_TEXT_BYTES / 2 }>(window, name, out);
            } else {
                put_label::<SHORT_TEXT_BYTES>(window, name, out);
            }
            last_head = head;
            self.previous = &window[4..4 + name];
            at = next;
            length = length + whole - 2;
            name_lengths |= length_bit(name);
        }
        // Each label has lost four bytes.
        self.length = length;
        self.count = (at - start - length) / 4;
        self.name_lengths = name_lengths;
        self.is_ascii = is_ascii(&body[start..at]);
        &body[at..end]
    }

    /// Packs labels by the quick path, from the references of a 2.0 message.
    #[inline]
    fn take_quick_v2(&mut self, references: &[u8]) -> &'a [u8] {
        let body = self.body;
        let symbols = &self.short_symbols[..];
        let quick = &mut self.quick;
        let mut at = offset_in(body, references);
        let mut length = 0;
        let mut count = 0;
        let mut name_lengths = 0;
        let end = at + references.len();
        let mut last = &Short::NONE;
        // A reference has one byte or two. Which cannot be predicted, so that takes no branch.
        let take = |at: usize| {
            let [low, high] = body.get(at..)?.first_chunk()?.map(usize::from);
            let is_long = low >> 7;
            let high = high * (low >> 7);
            Some((symbols.get(low & 0x7f | high << 7)?.as_ref()?, at + 1 + is_long))
        };
        while length < QUICK_BYTES
            && at < end
            && let Some((name, after_name)) = take(at)
            && let Some((value, next)) = take(after_name)
            && next <= end
            && (name.head > last.head || name.text() > last.text())
        {
            for Short { packed, .. } in [name, value] {
                let text_bytes = usize::from(packed[0]) % SHORT_TEXT_BYTES;
                let half = SHORT_TEXT_BYTES / 2;
                quick[length..][..half].copy_from_slice(&packed[..half]);
                if text_bytes >= half {
                    quick[length + half..][..half].copy_from_slice(&packed[half..]);
                }
                length += 1 + text_bytes;
            }
            last = name;
            at = next;
            count += 1;
            name_lengths |= length_bit(name.packed[0].into());
        }
        self.length = length;
        self.count = count;
        self.previous = last.text();
        self.name_lengths = name_lengths;
        self.is_ascii = self.is_table_ascii;
        &body[at..end]
    }

    fn push(&mut self, name: &'a [u8], value: &[u8]) {
        self.packed.extend_from_slice(&self.quick[..std::mem::take(&mut self.length)]);
        self.count += 1;
        self.name_lengths |= length_bit(name.len());
        self.is_ascii = false;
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
            let mut name = &label[..0];
            let mut value = &label[..0];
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
    pub fn read_v2(&mut self, message: &[u8]) {
        self.clear();
        if self.take_v2(message).is_err() {
            self.flaw = Flaw::Unreadable;
        }
    }

    #[inline]
    fn take_v2(&mut self, message: &[u8]) -> Result<(), Malformed> {
        let mut name = None;
        let take = |packer: &mut Self, name: &mut Option<&'a [u8]>, reference: u64| match (
            packer.symbols.get(reference as usize),
            name.take(),
        ) {
            (Some(value), Some(name)) => packer.push(name, value),
            (Some(&symbol), None) => *name = Some(symbol),
            (None, _) => packer.flaw = Flaw::BadReference,
        };
        for field in Fields(message) {
            match field? {
                (1, Value::Bytes(mut references)) => {
                    if self.count == 0 && name.is_none() {
                        references = self.take_quick_v2(references);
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

    #[inline(always)]
    pub fn labels(&mut self) -> Result<LabelsRef<'_>, Refused> {
        if self.is_ascii && self.flaw == Flaw::None {
            // SAFETY: these bytes are lengths below 64, and text that was found to be ASCII.
            return Ok(LabelsRef::from_packed(unsafe {
                str::from_utf8_unchecked(&self.quick[..self.length])
            }));
        }
        self.checked_labels()
    }

    fn checked_labels(&mut self) -> Result<LabelsRef<'_>, Refused> {
        let malformed = |cause: String| Err((Reason::Malformed, cause));
        let packed = if self.packed.is_empty() { &self.quick[..self.length] } else { &self.packed };
        if self.flaw == Flaw::Unreadable {
            return Err(unreadable("a label, or its series,"));
        }
        if self.flaw == Flaw::BadReference {
            return malformed(
                "label references are odd in number, or past the symbol table".into(),
            );
        }
        if packed.len() >= MAX_PACKED_BYTES {
            return Err((
                Reason::TooLarge,
                format!("labels come to over {MAX_PACKED_BYTES} bytes"),
            ));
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
            self.slow.check_size().map_err(|cause| (Reason::TooLarge, cause.to_string()))?;
        }
        if let Some(name) = self.slow.repeated_name() {
            return malformed(format!("a series has the label {:?} twice", excerpt(name)));
        }
        Ok(self.slow.pack(Clash::LastWins))
    }

    #[inline(always)]
    pub fn start_series(&mut self, samples: &mut Samples<'_>) -> Result<LabelsRef<'_>> {
        let count = self.count;
        let lengths = self.name_lengths;
        let copied = self.copied_bytes();
        match self.labels() {
            Ok(labels) => {
                if copied > labels.packed().len() {
                    samples.expand(copied - labels.packed().len())?;
                }
                samples.series_of_lengths(&labels, count, lengths).map(|()| labels)
            }
            Err(refused) => {
                samples.expand(copied)?;
                samples.refuse_series(refused);
                Ok(LabelsRef::default())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    fn field(tag: u8, bytes: &[u8]) -> Vec<u8> {
        let mut out = vec![tag];
        prost::encoding::encode_varint(bytes.len() as u64, &mut out);
        [&out, bytes].concat()
    }

    #[test]
    fn both_versions_give_the_labels_that_were_sent_whatever_their_lengths_and_order() {
        let random = &mut StdRng::seed_from_u64(1);
        for round in 0..5000 {
            let mut text = |_| {
                let length =
                    *[0, 1, 7, 8, 9, 30, 31, 32, 33, 62, 63, 64, 130].choose(random).unwrap();
                String::from_iter(
                    (0..length).map(|_| if random.random_ratio(1, 9) { 'b' } else { 'a' }),
                )
            };
            let mut pairs = Vec::from_iter((0..round % 24).map(|_| [0, 1].map(&mut text)));
            pairs.retain(|[name, _]| !name.is_empty());
            pairs.sort();
            pairs.dedup_by(|a, b| a[0] == b[0]);
            let expected =
                Labels::from_pairs(pairs.iter().map(|[name, value]| (&**name, &**value)));
            let half = pairs.len() / 2;
            pairs[half * (round % 5).min(2)..].reverse();
            let padding = field(0x7a, &[0; WINDOW_BYTES][..round % WINDOW_BYTES]);

            let label = |[name, value]: &[String; 2]| {
                field(0x0a, &[field(0x0a, name.as_bytes()), field(0x12, value.as_bytes())].concat())
            };
            let body = Vec::from_iter(pairs.iter().flat_map(label).chain(padding.clone()));
            let mut packer = Packer::new(&body, &[]);
            packer.read_v1(&body[..body.len() - padding.len()]);
            assert_eq!(
                (packer.count, packer.labels().unwrap().packed()),
                (pairs.len(), expected.packed())
            );

            let unused = round % 200;
            let mut references = Vec::new();
            (unused..unused + 2 * pairs.len()).for_each(|reference| {
                prost::encoding::encode_varint(reference as u64, &mut references)
            });
            let texts =
                std::iter::repeat_n("", unused).chain(pairs.iter().flatten().map(|text| &**text));
            let table = Vec::from_iter(texts.flat_map(|text| field(0x22, text.as_bytes())));
            let body = [&table[..], &field(0x0a, &references), &padding].concat();
            let symbols = Vec::from_iter(Fields(&body).repeated(4).flatten());
            let mut packer = Packer::new(&body, &symbols);
            packer.read_v2(&body[table.len()..]);
            assert_eq!(
                (packer.count, packer.labels().unwrap().packed()),
                (pairs.len(), expected.packed())
            );
        }
    }
}
