//! Finds the streams of one export that translate to one series, as `a.b` and `a_b` do.
//!
//! In separate exports they are one stream that was respelled. In one export they are two, and
//! their values would take turns in the series. Both are refused, so that no order decides.

use foldhash::{HashMap, HashSet};

#[derive(Default)]
pub(super) struct Collisions {
    /// The number of the current export: one `ResourceMetrics` of the request.
    export: u32,
    /// The stream of each of its series, both as hashes.
    streams: HashMap<u64, u64>,
    /// The streams that have met another, each with its export.
    found: HashSet<(u32, u64)>,
    /// The collisions that an earlier decoding of the request found.
    known: HashSet<(u32, u64)>,
}

impl Collisions {
    pub fn reserve(&mut self, series: usize) {
        self.streams.reserve(series);
    }

    pub fn start_export(&mut self) {
        self.export += 1;
        // Clearing takes as long as the table is large, so it shrinks after a large export.
        let last = self.streams.len();
        if last > 0 {
            self.streams.clear();
            self.streams.shrink_to(4 * last);
        }
    }

    #[inline]
    pub fn note(&mut self, series: u64, stream: u64) {
        let first = *self.streams.entry(series).or_insert(stream);
        if first != stream {
            self.found.extend([first, stream].map(|stream| (self.export, stream)));
        }
    }

    #[inline]
    pub fn refuses(&self, stream: u64) -> bool {
        !self.known.is_empty() && self.known.contains(&(self.export, stream))
    }

    /// Returns what to decode the request with again, if any streams met.
    pub fn for_another_decoding(&mut self) -> Option<Self> {
        let known = std::mem::take(&mut self.found);
        (!known.is_empty()).then(|| Self { known, ..Self::default() })
    }
}
