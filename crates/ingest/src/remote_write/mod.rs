//! Prometheus remote write 1.0 and 2.0, decoded by borrowing.

mod histogram;

use treering_core::{
    Error, Labels, LabelsRef, METRIC_NAME, Reason, Result,
    annex::Metadata,
    proto::{Fields, Malformed, Value},
    varint,
};

use crate::{
    decoded::{Context, Decoded, excerpt},
    label_set::{Clash, LabelSet},
    lines::text,
    samples::{Refused, Samples},
};

/// Metric types, by their number in either version.
const KINDS: [&str; 8] =
    ["unknown", "counter", "gauge", "histogram", "gaugehistogram", "summary", "info", "stateset"];
/// Packing stops here, far past the limit on labels, however often 2.0 repeats a long symbol.
const MAX_PACKED_BYTES: usize = 1 << 20;
/// Room is made for at most this many series before they are checked.
const MAX_RESERVED_SERIES: usize = 16 << 10;
const TYPICAL_LABEL_BYTES: usize = 256;
/// Text shorter than this has a length of one byte when packed.
const SHORT_TEXT_BYTES: usize = 64;

pub(crate) fn decode_v1(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let mut samples = Samples::new(context);
    let count = Fields(body).take(MAX_RESERVED_SERIES).count();
    samples.reserve(count, body.len() * 3 / 4);
    let (mut packer, mut exemplar_packer) = (Packer::new(body), Packer::new(body));
    for field in Fields(body) {
        match field? {
            (1, Value::Bytes(series)) => {
                let points = packer.read_v1(series)?;
                let labels = packer.start_series(&mut samples)?;
                for field in points {
                    match field? {
                        (2, Value::Bytes(sample)) => push_float(&mut samples, sample)?,
                        (3, Value::Bytes(exemplar)) => {
                            exemplar_packer.read_v1(exemplar)?;
                            exemplar_packer.push_exemplar(&mut samples, &labels, exemplar)?;
                        }
                        (4, Value::Bytes(message)) => histogram::push(&mut samples, message)?,
                        _ => {}
                    }
                }
            }
            (3, Value::Bytes(metadata)) => {
                let metadata = Fields(metadata);
                samples.describe(Metadata {
                    metric: &text(metadata.bytes(2)?),
                    kind: kind(metadata.number(1)?),
                    help: &text(metadata.bytes(4)?),
                    unit: &text(metadata.bytes(5)?),
                })?;
            }
            (4 | 5, Value::Bytes(_)) => {
                return Err(Error::Invalid(
                    "the body is remote write 2.0, but Content-Type does not say \
                     proto=io.prometheus.write.v2.Request"
                        .into(),
                ));
            }
            _ => {}
        }
    }
    Ok(samples.finish())
}

pub(crate) fn decode_v2(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let symbols = Fields(body).repeated(4).collect::<Result<Vec<_>, _>>()?;
    let mut samples = Samples::new(context);
    let count = Fields(body).repeated(5).take(MAX_RESERVED_SERIES).count();
    if count == 0 && Fields(body).repeated(1).next().is_some() {
        let cause = "the body is remote write 1.0, but Content-Type says 2.0";
        return Err(Error::Invalid(cause.into()));
    }
    samples.reserve(count, count * TYPICAL_LABEL_BYTES);
    let (mut packer, mut exemplar_packer) = (Packer::new(body), Packer::new(body));
    let mut described = (String::new(), &[][..]);
    for series in Fields(body).repeated(5) {
        let series = series?;
        packer.read_v2(series, &symbols)?;
        let labels = packer.start_series(&mut samples)?;
        for field in Fields(series) {
            match field? {
                (2, Value::Bytes(sample)) => push_float(&mut samples, sample)?,
                (3, Value::Bytes(message)) => histogram::push(&mut samples, message)?,
                (4, Value::Bytes(exemplar)) => {
                    exemplar_packer.read_v2(exemplar, &symbols)?;
                    exemplar_packer.push_exemplar(&mut samples, &labels, exemplar)?;
                }
                (5, Value::Bytes(metadata @ [_, ..])) => {
                    let name = labels.get(METRIC_NAME).unwrap_or_default();
                    if !name.is_empty() && (name, metadata) != (&described.0, described.1) {
                        describe_v2(&mut samples, name, Fields(metadata), &symbols)?;
                        name.clone_into(&mut described.0);
                        described.1 = metadata;
                    }
                }
                _ => {}
            }
        }
    }
    Ok(samples.finish())
}

fn describe_v2(
    samples: &mut Samples<'_>,
    name: &str,
    metadata: Fields<'_>,
    symbols: &[&[u8]],
) -> Result<()> {
    let kind = kind(metadata.number(1)?);
    let symbol =
        |field| Ok::<_, Error>(symbols.get(metadata.number(field)? as usize).map(|s| text(s)));
    let family = matches!(kind, "histogram" | "summary")
        .then(|| ["_bucket", "_sum", "_count"].iter().find_map(|suffix| name.strip_suffix(suffix)));
    let (help, unit) = (&symbol(3)?.unwrap_or_default(), &symbol(4)?.unwrap_or_default());
    samples.expand(name.len() + help.len() + unit.len())?;
    samples.describe(Metadata { metric: family.flatten().unwrap_or(name), kind, help, unit })
}

fn kind(number: u64) -> &'static str {
    KINDS.get(number as usize).unwrap_or(&KINDS[0])
}

#[inline]
fn push_float(samples: &mut Samples<'_>, sample: &[u8]) -> Result<(), Malformed> {
    let (mut bits, mut millis, mut sample) = (0, 0, sample);
    if let [0x09, rest @ ..] = sample
        && let Some((value, rest)) = rest.split_first_chunk()
    {
        (bits, sample) = (u64::from_le_bytes(*value), rest);
    }
    for field in Fields(sample) {
        match field? {
            (1, Value::Fixed64(value)) => bits = value,
            (2, Value::Varint(value)) => millis = value as i64,
            _ => {}
        }
    }
    samples.float(millis, f64::from_bits(bits));
    Ok(())
}

/// Packs labels as they arrive. Nearly every sender sorts them, so that is the fast path.
#[derive(Default)]
struct Packer<'a> {
    /// What every name and value is a slice of.
    body: &'a [u8],
    packed: Vec<u8>,
    count: usize,
    previous: &'a [u8],
    irregular: bool,
    bad_reference: bool,
    slow: LabelSet,
}

impl<'a> Packer<'a> {
    fn new(body: &'a [u8]) -> Self {
        Self { body, ..Self::default() }
    }

    /// Text with what follows it in the body. Copying all that takes no call and no branch.
    #[inline(always)]
    fn padded(&self, text: &[u8]) -> Option<&'a [u8; SHORT_TEXT_BYTES]> {
        let start = text.as_ptr().addr().wrapping_sub(self.body.as_ptr().addr());
        self.body.get(start..)?.first_chunk().filter(|_| text.len() < SHORT_TEXT_BYTES)
    }

    #[inline]
    fn clear(&mut self) {
        self.packed.clear();
        (self.count, self.previous, self.irregular, self.bad_reference) = (0, &[], false, false);
    }

    #[inline(always)]
    fn push(&mut self, name: &'a [u8], value: &[u8]) {
        self.count += 1;
        if self.packed.len() >= MAX_PACKED_BYTES {
            return;
        }
        // Neighbouring names mostly differ in their first byte, which saves a call to compare.
        let ordered = self.previous.first() < name.first() || self.previous < name;
        self.irregular |= !ordered || value.is_empty();
        self.previous = name;
        let Some((padded_name, padded_value)) = self.padded(name).zip(self.padded(value)) else {
            return Labels::pack_bytes(&mut self.packed, name, value);
        };
        for (padded, length) in [(padded_name, name.len()), (padded_value, value.len())] {
            self.packed.push(length as u8);
            self.packed.extend_from_slice(padded);
            self.packed.truncate(self.packed.len() - SHORT_TEXT_BYTES + length);
        }
    }

    /// Reads a message's labels, and returns its fields from the first one that is no label.
    #[inline]
    fn read_v1(&mut self, message: &'a [u8]) -> Result<Fields<'a>, Malformed> {
        self.clear();
        let (mut fields, mut rest) = (Fields(message), None);
        while let [0x0a, length @ ..0x80, after @ ..] = fields.0
            && let Some((label, after)) = after.split_at_checked(usize::from(*length))
        {
            let (name, value) = Fields(label).pair()?;
            self.push(name, value);
            fields.0 = after;
        }
        loop {
            let before = fields.clone();
            match fields.next().transpose()? {
                Some((1, Value::Bytes(label))) => {
                    let (name, value) = Fields(label).pair()?;
                    self.push(name, value);
                }
                Some(_) => rest = rest.or(Some(before)),
                None => return Ok(rest.unwrap_or(before)),
            }
        }
    }

    #[inline]
    fn read_v2(&mut self, message: &[u8], symbols: &[&'a [u8]]) -> Result<(), Malformed> {
        self.clear();
        let mut name = None;
        let mut take = |packer: &mut Self, reference: u64| match symbols.get(reference as usize) {
            Some(&symbol) => match name.take() {
                Some(name) => packer.push(name, symbol),
                None => name = Some(symbol),
            },
            None => packer.bad_reference = true,
        };
        for field in Fields(message) {
            match field? {
                (1, Value::Bytes(mut references)) => {
                    while !references.is_empty() {
                        take(self, varint::take(&mut references).ok_or(Malformed)?);
                    }
                }
                (1, Value::Varint(reference)) => take(self, reference),
                _ => {}
            }
        }
        self.bad_reference |= name.is_some();
        Ok(())
    }

    #[inline]
    fn labels(&mut self) -> Result<LabelsRef<'_>, Refused> {
        let malformed = |cause: String| Err((Reason::Malformed, cause));
        if self.bad_reference {
            return malformed(
                "label references are odd in number, or past the symbol table".into(),
            );
        }
        if self.packed.len() >= MAX_PACKED_BYTES {
            return Err((
                Reason::TooLarge,
                format!("labels come to over {MAX_PACKED_BYTES} bytes"),
            ));
        }
        let Ok(packed) = simdutf8::basic::from_utf8(&self.packed) else {
            return malformed(format!("labels are not UTF-8: {:?}", excerpt(&text(&self.packed))));
        };
        let labels = LabelsRef::from_packed(packed);
        if !self.irregular {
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
    fn start_series(&mut self, samples: &mut Samples<'_>) -> Result<LabelsRef<'_>> {
        let (count, copied) = (self.count, self.packed.len());
        match self.labels() {
            Ok(labels) => {
                samples.expand(copied.saturating_sub(labels.packed().len()))?;
                samples.series(&labels, count).map(|()| labels)
            }
            Err(refused) => {
                samples.expand(copied)?;
                samples.refuse_series(refused);
                Ok(LabelsRef::default())
            }
        }
    }

    fn push_exemplar(
        &mut self,
        samples: &mut Samples<'_>,
        series: &LabelsRef<'_>,
        exemplar: &[u8],
    ) -> Result<()> {
        let fields = Fields(exemplar);
        let (value, millis) = (f64::from_bits(fields.number(2)?), fields.number(3)? as i64);
        samples.expand(self.packed.len())?;
        match self.labels() {
            Ok(labels) => samples.exemplar(series, millis, value, &labels)?,
            Err(refused) => samples.refuse_exemplar(refused),
        }
        Ok(())
    }
}
