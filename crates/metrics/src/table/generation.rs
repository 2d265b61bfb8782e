//! What arrives between two freezes, and the view of it that readers take.

use std::{ops::Range, sync::Arc};

use treering_core::{FileList, KeySet, Matcher};

use super::{
    chunks::{ChunkWriter, Chunks, Tail},
    definitions::Definitions,
    postings::Postings,
    series::{Hot, SeriesSet},
};
use crate::{
    id::Id,
    row::{Code, Sample, put_histogram},
    samples::Millis,
};

#[derive(Clone)]
pub struct Generation {
    pub chunks: Arc<Chunks>,
    pub postings: Arc<Postings>,
    /// The generation before also has the series whose rows lie before this place.
    pub carried_rows: u32,
}

impl Generation {
    pub fn is_empty(&self) -> bool {
        self.chunks.series_count() == 0 && self.postings.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.chunks.memory_bytes() + self.postings.memory_bytes()
    }
}

/// All that a table holds and lists. Only a freeze or a commit makes another.
#[derive(Clone)]
pub struct Generations {
    pub frozen: Option<Generation>,
    pub active: Generation,
    pub list: FileList,
}

impl Generations {
    /// The older first.
    pub fn iter(&self) -> impl Iterator<Item = &Generation> {
        self.frozen.iter().chain([&self.active])
    }
}

/// Which of a selector's new series a reader wants. Another node's copy has them all.
#[derive(Clone)]
pub enum Among {
    All,
    /// Those at these places of each generation.
    Rows(Vec<Range<u32>>),
    /// At least one for each value of this label, or without one, for each label's name.
    Witnesses(Option<String>),
    /// Those that have one of these values for the label of this name.
    Values(String, Vec<String>),
}

/// The new series that a selector matches, in rising order of id, each with its generation's
/// position and the place of its row.
pub async fn new_series<'a>(
    generations: impl Iterator<Item = &'a Generation>,
    among: &Among,
    selector: (&str, &[Matcher], &KeySet),
) -> Vec<(Id, u32, u32)> {
    let mut found = Vec::new();
    for (number, Generation { postings, .. }) in (0..).zip(generations) {
        let selected = match among {
            Among::All => postings.select(selector).await,
            Among::Witnesses(label) => postings.witnesses(selector, label.as_deref()).await,
            Among::Rows(all) => {
                postings.select_among(all[number as usize].clone(), selector, None).await.0.into()
            }
            Among::Values(name, values) => {
                let values = Some((name.as_str(), &values[..]));
                postings.select_among(0..postings.end(), selector, values).await.0.into()
            }
        };
        found.extend(selected.iter().map(|&(id, place)| (id, number, place)));
    }
    found.sort_by_key(|(id, ..)| *id);
    found.dedup_by_key(|(id, ..)| *id);
    found
}

pub struct GenerationWriter {
    pub chunks: ChunkWriter,
    pub postings: Arc<Postings>,
    carried_rows: u32,
    base_ms: i64,
}

impl GenerationWriter {
    pub fn new(expected_series: usize) -> Self {
        let chunks = ChunkWriter::new(expected_series);
        Self { chunks, postings: Arc::default(), carried_rows: 0, base_ms: 0 }
    }

    /// Begins the generation with the series that the last one's flush leaves out.
    pub fn carry<'a>(&mut self, series: impl Iterator<Item = &'a Definitions>) {
        series.for_each(|definitions| self.postings.add(definitions));
        self.carried_rows = self.postings.end();
    }

    pub fn shared(&self) -> Generation {
        Generation {
            chunks: self.chunks.chunks.clone(),
            postings: self.postings.clone(),
            carried_rows: self.carried_rows,
        }
    }

    /// Comes before samples of this time are appended.
    pub fn cover(&mut self, time: Millis) {
        if time != Millis::EMPTY {
            self.base_ms = self.chunks.cover(time, time.last);
        }
    }

    /// Appends a sample that its series does not have, and returns what to publish.
    #[inline]
    pub fn append(
        &mut self,
        set: &mut SeriesSet,
        slot: u32,
        time_ms: i64,
        sample: &Sample,
    ) -> Tail {
        if !set.tail(slot).is_started() {
            set.hot_mut(slot).tail = self.chunks.start(set.id(slot));
        }
        let hot = set.hot_mut(slot);
        let step_ms = time_ms - hot.newest_ms();
        match *sample {
            Sample::Float(value)
                if hot.has(Hot::CONTINUES) && (1..=i32::MAX.into()).contains(&step_ms) =>
            {
                self.go_on(hot, time_ms, value)
            }
            Sample::Float(value) if step_ms > 0 => {
                self.chunks
                    .append(&mut hot.tail, Code::float(true, time_ms - self.base_ms, 0.0, value));
                hot.step_ms = 0;
                hot.newest_float = value;
                hot.set_newest_ms(time_ms);
                hot.set(Hot::HAS_FLOAT | Hot::CONTINUES | Hot::SAMPLED, true);
            }
            _ => self.append_apart(hot, time_ms, sample),
        }
        hot.tail
    }

    /// Appends a later float to a chain that [`Hot::CONTINUES`], at a step that fits in 31 bits.
    #[inline(always)]
    pub fn go_on(&mut self, hot: &mut Hot, time_ms: i64, value: f64) {
        let step_ms = time_ms - hot.newest_ms();
        let code = Code::float(false, step_ms - i64::from(hot.step_ms), hot.newest_float, value);
        self.chunks.append(&mut hot.tail, code);
        hot.step_ms = step_ms as i32;
        hot.newest_float = value;
        hot.set_newest_ms(time_ms);
    }

    /// A histogram, or a float that is not its series' newest.
    fn append_apart(&mut self, hot: &mut Hot, time_ms: i64, sample: &Sample) {
        let from_base_ms = time_ms - self.base_ms;
        match sample {
            Sample::Float(value) => {
                self.chunks.append(&mut hot.tail, Code::float(true, from_base_ms, 0.0, *value));
            }
            Sample::Histogram(flat) => {
                let mut bytes = Vec::new();
                Code::histogram(true, from_base_ms).put(&mut bytes);
                put_histogram(&mut bytes, flat);
                self.chunks.note_histogram();
                self.chunks.append_bytes(&mut hot.tail, &bytes);
            }
        }
        if time_ms > hot.newest_ms() {
            hot.set_newest_ms(time_ms);
            hot.set(Hot::HAS_FLOAT, false);
            hot.newest_float = if sample.is_stale() { crate::STALE_NAN } else { 0.0 };
        }
        hot.set(Hot::CONTINUES, false);
        hot.set(Hot::SAMPLED, true);
    }
}
