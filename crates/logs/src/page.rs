//! A small block of unflushed entries. Only its text is compressed, and it never reaches a file.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_columns::{Sieve, Strings, cursor::damaged};
use treering_core::Result;
use treering_files::Weigh;

use crate::{levels::Levels, rows::Times};

#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    pub times: Arc<Times>,
    pub levels: Arc<Levels>,
    text: Bytes,
    is_compressed: bool,
    ends: Vec<u32>,
    #[serde(skip)]
    was_searched: AtomicBool,
    #[serde(skip)]
    sieve: OnceLock<Sieve>,
}

impl Page {
    pub fn new(mut times: Times, levels: Levels, texts: Strings, is_compressed: bool) -> Self {
        let (mut text, mut ends) = texts.into_parts();
        if is_compressed {
            let frame = lz4::block::compress(&text, None, false);
            // A copy, because the frame's buffer is as large as its input.
            text = frame.expect("a page is small").as_slice().into();
            times.nanos.shrink_to_fit();
            times.edges.shrink_to_fit();
            ends.shrink_to_fit();
        }
        let times = Arc::new(times);
        let levels = Arc::new(levels);
        Self {
            times,
            levels,
            text: text.into(),
            is_compressed,
            ends,
            was_searched: Default::default(),
            sieve: Default::default(),
        }
    }

    pub fn texts(&self) -> Result<Strings> {
        let length = self.ends.last().map_or(0, |&end| end as usize);
        let text = match self.is_compressed {
            true => lz4::block::decompress(&self.text, Some(length as i32)).ok(),
            false => Some(self.text.to_vec()),
        };
        Strings::from_parts(text.ok_or_else(|| damaged("a page"))?, self.ends.clone())
    }

    /// The filters of its ids. The second search makes them, so that a page which nobody searches
    /// pays nothing.
    pub fn sieve(&self) -> Result<Option<&Sieve>> {
        if self.sieve.get().is_none() && self.was_searched.swap(true, Ordering::Relaxed) {
            let _ = self.sieve.set(Sieve::of_ids(&self.texts()?));
        }
        Ok(self.sieve.get())
    }

    pub fn memory_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 1 << 10;
        OVERHEAD_BYTES + self.text.len() + self.times.weight_bytes() + 8 * self.ends.len()
    }
}
