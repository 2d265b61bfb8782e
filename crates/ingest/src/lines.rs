//! Checks log streams and lines from any protocol, adds what Grafana relies on, and batches them.

use treering_core::{LabelsRef, Reason, Refusals, Result, SERVICE_NAME, Timestamp};
use treering_logs::{Identity, Line, LogBatchBuilder, POSITIONS};

use crate::{
    decoded::{Context, Decoded, excerpt},
    label_set::{Clash, LabelSet},
    level,
    otlp::{is_label, isolated},
    samples::{Refused, check_sent_labels},
    stream_id::{STREAM_ID, stream_id},
};

/// A line and its structured metadata together, without a level that is added.
pub(crate) const MAX_ENTRY_BYTES: usize = 1 << 20;
/// A line's row and place, and its share of the tables that sort lines and find identical ones.
pub(crate) const LINE_ROW_BYTES: usize = 128;

/// Where a stream without `service_name` gets it from, best first.
const SERVICE_LABELS: [&str; 13] = [
    "service",
    "app",
    "application",
    "app_name",
    "name",
    "app_kubernetes_io_name",
    "container",
    "container_name",
    "k8s_container_name",
    "component",
    "workload",
    "job",
    "k8s_job_name",
];

pub(crate) fn service_of(labels: &LabelSet) -> &str {
    labels.first_of(&SERVICE_LABELS).unwrap_or("unknown_service")
}

/// Decodes a request, whose streams and lines `read` hands over.
///
/// A line that is dated before the [switch](treering_core::Sink::identity_switch) must come out as
/// it did in 0.4.0, where that depended on its whole request. So a request with lines on both sides
/// is read twice, and each line is taken from its own side's reading.
pub(crate) fn decode<'a>(
    context: &'a Context<'a>,
    body_bytes: usize,
    mut read: impl FnMut(&mut Lines<'a>) -> Result<()>,
) -> Result<Decoded> {
    let key = context.request_key;
    let current = Identity::Current { key };
    let mut identities = [current, Identity::Format2 { key }];
    if context.now < context.identity_switch {
        identities.reverse();
    }
    let mut reading = |identity, is_first| {
        let mut lines = Lines::new(context, body_bytes, identity, is_first);
        read(&mut lines)?;
        let Lines { batch, refusals, expanded_bytes, has_other_side, .. } = lines;
        let batch = batch.finish_request(identity, context.version_6_from);
        Result::<_>::Ok((batch, refusals, expanded_bytes, has_other_side))
    };
    let (mut batch, mut refusals, mut expanded_bytes, goes_on) = reading(identities[0], true)?;
    if goes_on {
        let (other, more, more_bytes, _) = reading(identities[1], false)?;
        let (earlier, later) =
            if identities[0] == current { (other, batch) } else { (batch, other) };
        batch = earlier.until(context.identity_switch, later);
        refusals.merge(more);
        expanded_bytes += more_bytes;
    }
    Ok(Decoded::new(batch, refusals, expanded_bytes))
}

/// One reading of a request.
pub(crate) struct Lines<'a> {
    context: &'a Context<'a>,
    is_format_2: bool,
    /// Only the first reading refuses the lines whose time cannot be read.
    is_first: bool,
    has_other_side: bool,
    batch: LogBatchBuilder,
    refusals: Refusals,
    expanded_bytes: usize,
    stream: Result<Stream, Refused>,
}

#[derive(Default)]
struct Stream {
    level: level::OfStream,
    /// The hash of its [gaps](crate::gaps), if its labels show any.
    gaps: Option<u64>,
    /// See [`LabelSet::dropped`].
    dropped: u64,
    /// See [`LabelSet::also_dropped`].
    also_dropped: u64,
    /// See [`LabelSet::has_empty_name`].
    has_empty_name: bool,
}

impl<'a> Lines<'a> {
    fn new(
        context: &'a Context<'a>,
        body_bytes: usize,
        identity: Identity,
        is_first: bool,
    ) -> Self {
        let mut batch = LogBatchBuilder::keyed(context.tenant, context.key_scheme);
        batch.reserve(body_bytes);
        Self {
            context,
            is_format_2: matches!(identity, Identity::Format2 { .. }),
            is_first,
            has_other_side: false,
            batch,
            refusals: Refusals::default(),
            expanded_bytes: 0,
            stream: Ok(Stream::default()),
        }
    }

    /// Starts the stream that the next lines belong to.
    pub fn stream(&mut self, labels: &mut LabelSet, gaps: impl FnOnce() -> u64) -> Result<()> {
        // OTLP's stream labels mean the same in any spelling, so that a line counts once in either
        // protocol. The rotation keeps a label's spelling apart from that of metadata.
        let dropped = labels.dropped(|key| is_label(key, self.context.key_scheme)).rotate_left(1);
        let mut added = [None; 2];
        let service = service_of(labels);
        // Of a name that is added and the same one that is sent, the rarer bears the mark.
        let is_redundant = labels.get(SERVICE_NAME) == Some(service);
        let also_dropped =
            labels.also_dropped().rotate_left(1).wrapping_add(u64::from(is_redundant) << 23);
        if labels.get(SERVICE_NAME).is_none() {
            let service = service.to_owned();
            labels.push(SERVICE_NAME, &service);
            added[0] = Some(SERVICE_NAME);
        }
        if self.is_format_2
            && let Some(id) = stream_id(self.context, labels)
        {
            labels.push(STREAM_ID, &id);
            added[1] = Some(STREAM_ID);
        }
        labels.pack(Clash::Rename);
        let level = level::OfStream::new(labels);
        let packed = labels.packed();
        self.expanded_bytes += packed.packed().len();
        let gaps = shows_gaps(packed.packed()).then(gaps);
        let has_empty_name = labels.has_empty_name();
        let stream = Stream { level, gaps, dropped, also_dropped, has_empty_name };
        let added = added.into_iter().flatten();
        let count = packed.clone().count() - added.clone().count();
        let added_bytes: usize = added.map(|name| label_bytes(&packed, name)).sum();
        let sent_bytes = packed.packed().len() - added_bytes;
        let verdict = check_sent_labels(&packed, count, sent_bytes);
        self.stream = verdict.and_then(|()| self.context.check_allowed(&packed)).map(|()| stream);
        if self.stream.is_ok() {
            self.batch.stream(packed);
        }
        self.context.memory.keep(LINE_ROW_BYTES)?;
        self.context.check_expansion(self.expanded_bytes)
    }

    /// Refuses the next lines, up to the next stream.
    pub fn refuse_stream(&mut self, refused: Refused) {
        self.stream = Err(refused);
    }

    pub fn refuse_line(&mut self, reason: Reason, cause: impl FnOnce() -> String) {
        if self.is_first {
            self.refusals.add(reason, 1, cause);
        }
    }

    /// Counts what could not be read as one refused line, and passes on any other error.
    pub fn refuse_unread(&mut self, read: Result<()>) -> Result<()> {
        if let Some((reason, cause)) = isolated(read)? {
            self.refuse_line(reason, || cause);
        }
        Ok(())
    }

    /// Adds a line, whose `kind` is zero unless it was sent as another type than text. `metadata` is
    /// left as it was given. `gaps` hashes [those](crate::gaps) of both.
    pub fn push(
        &mut self,
        time: Timestamp,
        (line, kind): (&str, u32),
        metadata: &mut LabelSet,
        gaps: impl FnOnce() -> u64,
    ) -> Result<()> {
        let is_own = (time < self.context.identity_switch) == self.is_format_2;
        self.has_other_side |= !is_own;
        let mut refuse = |reason, cause: &dyn Fn() -> String| {
            if is_own {
                self.refusals.add(reason, 1, cause);
            }
        };
        let stream = match &self.stream {
            Ok(stream) => stream,
            Err((reason, cause)) => {
                refuse(*reason, &|| cause.clone());
                return Ok(());
            }
        };
        let given = metadata.len();
        let mut added_bytes = 0;
        if self.is_format_2 && metadata.get(level::LABEL).is_none() {
            level::format_2::add(metadata, stream.level.before_version_5.as_deref(), line);
            added_bytes = label_bytes(&metadata.pack(Clash::Rename), level::LABEL);
        } else {
            metadata.pack(if self.is_format_2 { Clash::Rename } else { Clash::RenameInOrder });
        }
        let packed = metadata.packed();
        let bytes = line.len() + packed.packed().len();
        let mut level = None;
        if time.0 == 0 {
            let cause = || format!("the line {:?} has no timestamp", excerpt(line));
            refuse(Reason::NoTimestamp, &cause);
        } else if bytes - added_bytes > MAX_ENTRY_BYTES {
            refuse(Reason::TooLarge, &|| {
                format!(
                    "a line and its metadata may have {MAX_ENTRY_BYTES} bytes, and {:?} has more",
                    excerpt(line)
                )
            });
        } else if self.context.rejects_unidentified_lines
            && self.context.request_key.is_none()
            && !packed.clone().any(|(name, _)| POSITIONS.contains(&name))
        {
            refuse(Reason::Unidentified, &|| {
                format!(
                    "the tenant's reject_unidentified_lines requires an Idempotency-Key header or a \
                     position such as log.file.record_offset, and the line {:?} has neither",
                    excerpt(line)
                )
            });
        } else {
            self.context.memory.keep(LINE_ROW_BYTES)?;
            let line_gaps = (shows_gaps(line) || shows_gaps(packed.packed())).then(gaps);
            let gaps = stream.gaps.into_iter().chain(line_gaps).reduce(u64::wrapping_add);
            if self.is_format_2 {
                self.batch.push(time, line, packed);
                self.batch.heed_position();
                gaps.into_iter().for_each(|gaps| self.batch.set_gaps(gaps));
                // 0.2.1 kept such a name and 0.3.0 made it `key_`, and no bucket shows which stored a line.
                if stream.has_empty_name || metadata.has_empty_name() {
                    self.batch.leave_out();
                    refuse(Reason::Malformed, &|| {
                        format!(
                            "the line {:?} has a label with an empty name, and is dated before the \
                             upgrade from 0.4.0 or earlier, so it could count twice: name the label",
                            excerpt(line)
                        )
                    });
                }
            } else {
                level = if time < self.context.version_5_from {
                    level::version_4::detect(
                        stream.level.before_version_5.as_deref(),
                        metadata,
                        line,
                    )
                } else {
                    let is_version_6 = time >= self.context.version_6_from;
                    let rules = if is_version_6 { &level::RULES } else { &level::VERSION_5 };
                    level::detect(rules, stream.level.current.as_deref(), metadata, line)
                };
                let forms = u64::from(kind) << 17 | u64::from(metadata.has_clash()) << 16;
                let finer = (time >= self.context.finer_identity_from)
                    .then(|| stream.also_dropped.wrapping_add(metadata.also_dropped()));
                let dropped = [stream.dropped, metadata.dropped(|_| false)]
                    .into_iter()
                    .chain(gaps)
                    .chain(finer);
                self.batch.push_line(&Line {
                    time,
                    text: line,
                    metadata: packed,
                    derived: level.map(|level| (level::LABEL, level)),
                    dropped: dropped.fold(forms, u64::wrapping_add),
                });
            }
        }
        let level_bytes = level.map_or(0, |level| level::LABEL.len() + level.len() + 2);
        self.expanded_bytes += bytes.max(metadata.given_bytes()) + level_bytes;
        metadata.truncate(given);
        self.context.check_expansion(self.expanded_bytes)
    }
}

/// What one of the labels takes, packed.
fn label_bytes(labels: &LabelsRef<'_>, name: &str) -> usize {
    let mut rest = labels.clone();
    let mut before = labels.packed().len();
    while let Some((label_name, _)) = rest.next() {
        if label_name == name {
            return before - rest.packed().len();
        }
        before = rest.packed().len();
    }
    0
}

#[inline]
fn shows_gaps(text: &str) -> bool {
    !text.is_ascii() && text.contains("\u{fffd}")
}

/// Text that a sender cut in mid-character, or never encoded, is kept with U+FFFD in its gaps.
#[inline]
pub(crate) fn text(bytes: &[u8]) -> std::borrow::Cow<'_, str> {
    simdutf8::basic::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes), Into::into)
}

/// As much of one field as is too much for any record, which is then refused for its size.
#[inline]
pub(crate) fn cut(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.len().min(MAX_ENTRY_BYTES + 1)]
}

#[inline]
pub(crate) fn field_text(bytes: &[u8]) -> std::borrow::Cow<'_, str> {
    text(cut(bytes))
}
