//! A small block of unflushed entries, which never reaches a file.
//!
//! Its text stays plain while the node has room for that, since most pages are only read again by their
//! flush. Past that room, and on its way to another node, the text is compressed.

use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use treering_columns::{Sieve, Strings, cursor::damaged};
use treering_core::Result;
use treering_files::Weigh;

use crate::{levels::Levels, prefilter::Leaf, rows::Times};

/// Making a page's sieve takes about as long as so many searches of all its text.
const SEARCHES_WORTH_A_SIEVE: usize = 24;
/// Likewise, to decompress it.
const SEARCHES_WORTH_DECOMPRESSING: usize = 3;

/// How many more bytes of text a node's tables may keep uncompressed.
#[derive(Clone, Debug, Default)]
pub(crate) struct PlainRoom(Arc<AtomicUsize>);

/// Some of a [`PlainRoom`], which is given back on drop.
#[derive(Default)]
pub(crate) struct Taken {
    room: PlainRoom,
    bytes: usize,
}

impl PlainRoom {
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(bytes.into()))
    }

    pub fn take(&self, bytes: usize) -> Option<Taken> {
        self.0.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(bytes)).ok()?;
        Some(Taken { room: self.clone(), bytes })
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        self.room.0.fetch_add(self.bytes, Relaxed);
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    pub times: Arc<Times>,
    pub levels: Arc<Levels>,
    text: PageText,
    /// What searches for ids have cost without the sieve, in bytes of plain text.
    #[serde(skip)]
    searched_bytes: AtomicUsize,
    #[serde(skip)]
    sieve: OnceLock<Sieve>,
}

#[derive(Deserialize)]
#[serde(from = "Compressed")]
enum PageText {
    Plain { texts: Arc<Strings>, _room: Taken },
    Compressed(Compressed),
}

#[derive(Serialize, Deserialize)]
struct Compressed {
    frame: Bytes,
    ends: Vec<u32>,
}

impl Compressed {
    fn of(texts: &Strings) -> Self {
        let frame = lz4::block::compress(texts.as_bytes(), None, false).expect("a page is small");
        // A copy, because the frame's buffer is as large as its input.
        Self { frame: Bytes::copy_from_slice(&frame), ends: texts.ends().into() }
    }

    fn texts(&self) -> Result<Strings> {
        let length = self.ends.last().map_or(0, |&end| end as i32);
        let text = lz4::block::decompress(&self.frame, Some(length));
        Strings::from_parts(text.map_err(|_| damaged("a page"))?, self.ends.clone())
    }
}

impl From<Compressed> for PageText {
    fn from(compressed: Compressed) -> Self {
        Self::Compressed(compressed)
    }
}

impl Serialize for PageText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Plain { texts, .. } => Compressed::of(texts).serialize(serializer),
            Self::Compressed(compressed) => compressed.serialize(serializer),
        }
    }
}

impl Page {
    /// The text stays plain if it has `room`.
    pub fn new(mut times: Times, levels: Levels, texts: Strings, room: Option<Taken>) -> Self {
        times.nanos.shrink_to_fit();
        times.edges.shrink_to_fit();
        let text = match room {
            Some(room) => PageText::Plain { texts: Arc::new(texts), _room: room },
            None => Compressed::of(&texts).into(),
        };
        Self {
            times: Arc::new(times),
            levels: Arc::new(levels),
            text,
            searched_bytes: Default::default(),
            sieve: Default::default(),
        }
    }

    pub fn texts(&self) -> Result<Arc<Strings>> {
        match &self.text {
            PageText::Plain { texts, .. } => Ok(texts.clone()),
            PageText::Compressed(compressed) => compressed.texts().map(Arc::new),
        }
    }

    /// The filters of its ids, once searches have cost as much as making them does. Most pages are
    /// flushed before that.
    pub fn sieve(&self) -> Result<Option<&Sieve>> {
        if self.sieve.get().is_none()
            && self.searched_bytes.load(Relaxed) >= SEARCHES_WORTH_A_SIEVE * self.text_bytes()
        {
            let _ = self.sieve.set(Sieve::of_ids(&*self.texts()?));
        }
        Ok(self.sieve.get())
    }

    /// What filters would say of each leaf, from the text of some rows. No range is empty.
    pub fn admits(&self, leaves: &[Leaf], rows: &[Range<usize>]) -> Result<Vec<bool>> {
        let texts = self.texts()?;
        let text_of = |rows: &Range<usize>| {
            &texts.as_bytes()[texts.span(rows.start).start..texts.span(rows.end - 1).end]
        };
        let mut cost: usize = rows.iter().map(|rows| text_of(rows).len()).sum();
        if let PageText::Compressed(_) = self.text {
            cost += SEARCHES_WORTH_DECOMPRESSING * self.text_bytes();
        }
        self.searched_bytes.fetch_add(cost, Relaxed);
        let admits = |leaf: &Leaf| rows.iter().any(|rows| leaf.admits_text(text_of(rows)));
        Ok(leaves.iter().map(admits).collect())
    }

    fn text_bytes(&self) -> usize {
        match &self.text {
            PageText::Plain { texts, .. } => texts.as_bytes().len(),
            PageText::Compressed(Compressed { ends, .. }) => {
                ends.last().map_or(0, |&end| end as usize)
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 1 << 10;
        let text_bytes = match &self.text {
            PageText::Plain { texts, .. } => texts.memory_bytes(),
            PageText::Compressed(Compressed { frame, ends }) => frame.len() + 4 * ends.len(),
        };
        OVERHEAD_BYTES + text_bytes + self.times.weight_bytes() + 4 * self.levels.kinds.len()
    }
}
