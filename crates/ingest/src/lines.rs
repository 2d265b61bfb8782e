//! Checks log streams and lines from any protocol, adds what Grafana relies on, and batches them.

use treering_core::{Labels, LabelsRef, Reason, Refusals, Result, SERVICE_NAME, Timestamp};
use treering_logs::LogBatchBuilder;

use crate::{
    decoded::{Context, Decoded, excerpt},
    label_set::{Clash, LabelSet},
    level,
    otlp::isolated,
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

pub(crate) struct Lines<'a> {
    context: &'a Context<'a>,
    batch: LogBatchBuilder,
    refusals: Refusals,
    expanded_bytes: usize,
    /// The level that the current stream's labels give, or why its lines are refused.
    stream: Result<Option<String>, (Reason, String)>,
    /// The metadata of a line that came with none.
    level_alone: String,
    /// The hash of the stream's [gaps](crate::gaps), if its labels show any.
    stream_gaps: Option<u64>,
}

impl<'a> Lines<'a> {
    pub fn new(context: &'a Context<'a>, body_bytes: usize) -> Self {
        let mut batch = LogBatchBuilder::new(context.tenant);
        batch.reserve(body_bytes);
        let (refusals, expanded_bytes, level_alone, stream_gaps) = Default::default();
        Self {
            context,
            batch,
            refusals,
            expanded_bytes,
            stream: Ok(None),
            level_alone,
            stream_gaps,
        }
    }

    /// Starts the stream that the next lines belong to.
    pub fn stream(&mut self, labels: &mut LabelSet, gaps: impl FnOnce() -> u64) -> Result<()> {
        let mut added = [None; 2];
        if labels.get(SERVICE_NAME).is_none() {
            let service = labels.first_of(&SERVICE_LABELS);
            let service = service.unwrap_or("unknown_service").to_owned();
            labels.push(SERVICE_NAME, &service);
            added[0] = Some(SERVICE_NAME);
        }
        if let Some(id) = stream_id(self.context, labels) {
            labels.push(STREAM_ID, &id);
            added[1] = Some(STREAM_ID);
        }
        let level = labels.first_of(&level::FIELDS);
        let level = level.map(|level| level::known(level).unwrap_or(level).to_owned());
        let packed = labels.pack(Clash::Rename);
        self.expanded_bytes += packed.packed().len();
        self.stream_gaps = shows_gaps(packed.packed()).then(gaps);
        let added = added.into_iter().flatten();
        let count = packed.clone().count() - added.clone().count();
        let added_bytes: usize = added.map(|name| label_bytes(&packed, name)).sum();
        let sent_bytes = packed.packed().len() - added_bytes;
        self.stream = check_sent_labels(&packed, count, sent_bytes).map(|()| level);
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
        self.refusals.add(reason, 1, cause);
    }

    /// Counts what could not be read as one refused line, and passes on any other error.
    pub fn refuse_unread(&mut self, read: Result<()>) -> Result<()> {
        if let Some((reason, cause)) = isolated(read)? {
            self.refuse_line(reason, || cause);
        }
        Ok(())
    }

    /// Adds a line. `metadata` is left as it was given. `gaps` hashes [those](crate::gaps) of both.
    pub fn push(
        &mut self,
        time: Timestamp,
        line: &str,
        metadata: &mut LabelSet,
        gaps: impl FnOnce() -> u64,
    ) -> Result<()> {
        let stream_level = match &self.stream {
            Ok(level) => level.as_deref(),
            Err((reason, cause)) => {
                self.refusals.add(*reason, 1, || cause.clone());
                return Ok(());
            }
        };
        let given = metadata.len();
        let adds_level = given == 0 || metadata.get(level::LABEL).is_none();
        let packed = if given == 0 {
            let level = stream_level.unwrap_or_else(|| level::of_line(line));
            self.level_alone.clear();
            Labels::pack(&mut self.level_alone, level::LABEL, level);
            LabelsRef::from_packed(&self.level_alone)
        } else {
            if adds_level {
                add_level(metadata, stream_level, line);
            }
            metadata.pack(Clash::Rename)
        };
        let bytes = line.len() + packed.packed().len();
        let added_bytes = || if adds_level { label_bytes(&packed, level::LABEL) } else { 0 };
        if time.0 == 0 {
            let example = || format!("the line {:?} has no timestamp", excerpt(line));
            self.refusals.add(Reason::NoTimestamp, 1, example);
        } else if bytes > MAX_ENTRY_BYTES && bytes - added_bytes() > MAX_ENTRY_BYTES {
            self.refusals.add(Reason::TooLarge, 1, || {
                format!(
                    "a line and its metadata may have {MAX_ENTRY_BYTES} bytes, and {:?} has more",
                    excerpt(line)
                )
            });
        } else {
            self.context.memory.keep(LINE_ROW_BYTES)?;
            let own = (shows_gaps(line) || shows_gaps(packed.packed())).then(gaps);
            self.batch.push(time, line, packed);
            if let Some(gaps) = self.stream_gaps.into_iter().chain(own).reduce(u64::wrapping_add) {
                self.batch.set_gaps(gaps);
            }
        }
        self.expanded_bytes += bytes.max(metadata.given_bytes());
        metadata.truncate(given);
        self.context.check_expansion(self.expanded_bytes)
    }

    pub fn finish(self) -> Decoded {
        Decoded::new(
            self.batch.finish_request(self.context.fine_clocks),
            self.refusals,
            self.expanded_bytes,
        )
    }
}

/// What one of the labels takes, packed.
fn label_bytes(labels: &LabelsRef<'_>, name: &str) -> usize {
    let (mut rest, mut before) = (labels.clone(), labels.packed().len());
    while let Some((own, _)) = rest.next() {
        if own == name {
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

fn add_level(metadata: &mut LabelSet, stream_level: Option<&str>, line: &str) {
    if let Some(level) = stream_level {
        return metadata.push(level::LABEL, level);
    }
    let level = match metadata.first_of(&level::FIELDS) {
        Some(given) => level::known(given).ok_or_else(|| given.to_owned()),
        None => Ok(metadata
            .get("severity_number")
            .map_or_else(|| level::of_line(line), level::of_severity_number)),
    };
    match level {
        Ok(known) => metadata.push(level::LABEL, known),
        Err(other) => metadata.push(level::LABEL, &other),
    }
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
