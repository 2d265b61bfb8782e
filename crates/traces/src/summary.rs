//! What a manifest says of a file, beyond what every signal's files have.

use serde::{Deserialize, Serialize};
use treering_core::{Error, Extent, FileMeta, KeyRange, Result, Timestamp, wire};
use treering_files::Files;

use crate::{index::Pages, minutes::Minutes};

/// The values of [`FileMeta::kind`].
pub(crate) const FORMAT_1_SEGMENT: u8 = 1;
pub(crate) const INDEX: u8 = 2;
pub(crate) const FLUSHED: u8 = 3;
pub(crate) const SEGMENT: u8 = 4;
pub(crate) const HOURS: u8 = 5;
pub(crate) const KINDS: [u8; 5] = [FORMAT_1_SEGMENT, INDEX, FLUSHED, SEGMENT, HOURS];

pub(crate) fn has_spans(file: &FileMeta) -> bool {
    !matches!(file.kind, INDEX | HOURS)
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// A segment holds spans of the flushes from its own sequence to this one. An index points to none later.
    pub last_sequence: u64,
    /// The earliest start outside the late blocks.
    pub main_start: Timestamp,
    /// The memory that a merge takes for the file's dictionaries and its index of values.
    pub dictionary_bytes: u64,
    pub directory: Extent,
    /// The trace index, in an index file or a flush's file.
    pub pages: Option<Pages>,
    /// In each segment, and in the last file of each run of indexes.
    pub names: Option<Extent>,
    /// Stored after the other fields, since format 2 has no counts.
    #[serde(skip)]
    pub counts: Counts,
    /// In an index file, a page for each of `pages`. Stored after `counts`.
    #[serde(skip)]
    pub lifetimes: Option<Pages>,
}

/// Where a segment's counts are, and when they may be added to others.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    /// The minutes that cover the spans of a segment or a flush.
    pub minutes: Option<Minutes>,
    /// By [`crate::segment::counts::counts_key`].
    pub tenants: Vec<(u64, [Extent; 3])>,
    /// Names the segment, and any that is made of it by deleting spans.
    pub tag: u64,
    /// Outside the `shared` minutes, it has no span twice, and none that these segments have.
    pub checked: Vec<u64>,
    pub shared: Minutes,
}

impl Summary {
    pub fn of(files: &Files, file: &FileMeta) -> Result<Self> {
        Self::decode(file).map_err(|error| files.blame(file, error))
    }

    pub fn decode(file: &FileMeta) -> Result<Self> {
        match file.kind {
            kind if KINDS.contains(&kind) => match wire::take::<Self>(&file.summary)? {
                (summary, []) => Ok(summary),
                (summary, rest) if kind == INDEX => {
                    Ok(Self { lifetimes: wire::decode(rest)?, ..summary })
                }
                (summary, rest) => Ok(Self { counts: wire::decode(rest)?, ..summary }),
            },
            kind => Err(Error::Newer(format!("kind {kind}"))),
        }
    }

    pub fn attach_to(&self, meta: FileMeta) -> FileMeta {
        let summary = match self.counts.minutes {
            Some(_) => wire::encode(&(self, &self.counts)),
            None if self.lifetimes.is_some() => wire::encode(&(self, &self.lifetimes)),
            None => wire::encode(self),
        };
        FileMeta { summary, ..meta }
    }
}

/// Whether a file could not be read because it is missing or damaged.
pub(crate) fn is_loss(error: &Error) -> bool {
    matches!(error, Error::Stale(_) | Error::Corrupt(_))
}

pub(crate) fn key_hull(a: KeyRange, b: KeyRange) -> KeyRange {
    KeyRange::new(a.first.min(b.first), a.last.max(b.last))
}
