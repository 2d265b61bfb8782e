//! The part of a table's generations that a reader on another node needs.
//!
//! Chains travel as they are held, and are read where they lie in the message.
//!
//! ```text
//! varint frames, and for each: the first and the last id, varint series, byte 1 if any has
//!     group 0, and bytes of zstd: new series in rising order, each an id and bytes of its stored form
//! for each generation:
//!     signed base, first and last time; byte 1 if it has histograms; varint chains
//!     for each chain, in rising order: id, bytes of codes
//! 8 zero bytes
//! ```

use bytes::Bytes;
use treering_core::{Charge, Key, Query, Result, Selection, wire};
use treering_files::Files;

use super::{
    WARM_AT_ONCE,
    generation::{Generation, Generations, new_series},
    postings::Postings,
    record::{put_id, take_id},
    unflushed::{Detail, NewLabels, NewSeries, ONLY_WITHIN, Request},
};
use crate::{
    codec::{
        Effort,
        cursor::{Cursor, PADDING, Put},
        deflate, inflate,
    },
    id::Id,
    identity::{Hasher, ids_of, series_id, unpack_stored},
    read::SPECIAL_LABELS,
    row::Decoder,
    samples::Millis,
    stored,
};

/// Sending every chain of the wanted names costs less than matching labels, up to this many.
const FEW_SERIES: usize = 256;
/// A reader notes where every so manyth chain lies.
const CHAINS_PER_LANDMARK: usize = 16;
/// About a millisecond of work.
pub const TURN_SERIES: usize = 4096;

pub async fn encode(
    generations: &Generations,
    files: &Files,
    selection: &Selection,
    query: &Query,
) -> Result<Bytes> {
    let (Request { matchers, detail }, rest) = wire::take(&selection.filter)?;
    let families = ids_of(&selection.keys);
    let window = Millis::within(selection.time);
    let tenant = selection.tenant.as_str();
    let mut charge = Charge::new(query);
    let is_wanted = |generation: &&Generation| {
        detail != Detail::None && generation.chunks.time().overlaps(window)
    };

    let mut out = Vec::new();
    let mut plain = Vec::new();
    let mut frame = Vec::new();
    let mut stored = String::new();
    let all_postings: Vec<_> = generations.iter().map(|generation| &*generation.postings).collect();
    let mut new =
        new_series(generations.iter(), &super::Among::All, (tenant, &matchers, &families)).await;
    if families != selection.keys {
        keep_selected(&mut new, &all_postings, selection).await;
    }
    if rest == ONLY_WITHIN {
        keep_within(&mut new, |series| series.0, generations, window).await;
    }
    out.put_varint(new.len().div_ceil(TURN_SERIES) as u64);
    for some in new.chunks(TURN_SERIES) {
        for (id, generation, place) in some {
            let postings = all_postings[*generation as usize];
            postings.stored(postings.row(*place), &mut stored);
            put_id(&mut plain, *id);
            plain.put_bytes(stored.as_bytes());
        }
        deflate(&plain, Effort::Quick, &mut frame);
        [some[0].0, some[some.len() - 1].0].into_iter().for_each(|id| put_id(&mut out, id));
        out.put_varint(some.len() as u64);
        out.push(some.iter().any(|series| series.0.group == 0).into());
        out.put_bytes(&frame);
        plain.clear();
        frame.clear();
        charge.raise_to(out.len())?;
        tokio::task::yield_now().await;
    }

    let mut ids = Vec::new();
    let chains =
        || generations.iter().filter(is_wanted).map(|generation| generation.chunks.reader());
    if chains().map(|reader| reader.chunks.series_count()).sum::<usize>() <= FEW_SERIES {
        chains().for_each(|reader| ids.extend(reader.series().map(|(id, _)| id)));
        ids.retain(|id| families.contains(Key(series_id(id.family, 0))));
    } else {
        // A peer's read comes with a query of no tenant.
        let query = &Query::new(selection.tenant.clone(), *query.limits());
        let files = files.for_query(query);
        let list = &generations.list;
        ids.extend(
            stored::matching(&files, list, query, &selection.keys, &matchers, window).await?,
        );
    }
    if rest == ONLY_WITHIN {
        keep_within(&mut ids, |&id| id, generations, window).await;
    }
    ids.extend(new.into_iter().map(|(id, ..)| id));
    ids.sort();
    ids.dedup();

    if ids.is_empty() {
        return Ok(Bytes::new());
    }
    for generation in generations.iter().filter(is_wanted) {
        put_chains(generation, &ids, &mut out, &mut charge).await?;
    }
    out.extend(PADDING);
    Ok(out.into())
}

/// Keeps the new series with one of the selection's keys. After a cutover that may be a small part of a family.
async fn keep_selected(new: &mut Vec<(Id, u32, u32)>, all: &[&Postings], selection: &Selection) {
    let is_plain =
        all.iter().all(|postings| !SPECIAL_LABELS.iter().any(|name| postings.has_name(name)));
    let mut hasher = Hasher::new(selection.tenant.as_str());
    let mut stored = String::new();
    retain_in_turns(new, |&(id, generation, place)| {
        let postings = all[generation as usize];
        selection.keys.contains(if is_plain {
            id.key(postings.row(place).hash())
        } else {
            postings.stored(postings.row(place), &mut stored);
            hasher.key_in(id.family, unpack_stored(&stored).1)
        })
    })
    .await;
}

/// Keeps the series that may have a sample in the window.
async fn keep_within<T: Copy + Send + Sync>(
    series: &mut Vec<T>,
    id: fn(&T) -> Id,
    generations: &Generations,
    window: Millis,
) {
    let readers = Vec::from_iter(generations.iter().map(|generation| generation.chunks.reader()));
    let mut codes = Vec::new();
    let mut times = Vec::new();
    let mut values = Vec::new();
    retain_in_turns(series, |candidate| {
        readers.iter().any(|reader| {
            let Some(tail) = reader.find(id(candidate)) else { return false };
            reader.chunks.copy(tail, &mut codes);
            times.clear();
            values.clear();
            let base_ms = reader.chunks.base_ms();
            let out = (&mut times, &mut values);
            let has_histograms = Decoder::default().append(&codes, base_ms, window, out);
            has_histograms || !times.is_empty()
        })
    })
    .await;
}

async fn retain_in_turns<T: Copy + Send + Sync>(
    all: &mut Vec<T>,
    mut keeps: impl FnMut(&T) -> bool,
) {
    for some in std::mem::take(all).chunks(TURN_SERIES) {
        all.extend(some.iter().filter(|series| keeps(series)));
        treering_core::budget::give_way().await;
    }
}

async fn put_chains(
    Generation { chunks, .. }: &Generation,
    ids: &[Id],
    out: &mut Vec<u8>,
    charge: &mut Charge,
) -> Result<()> {
    let reader = chunks.reader();
    let mut tails = Vec::new();
    let mut codes = Vec::new();
    for some in ids.chunks(TURN_SERIES) {
        for few in some.chunks(WARM_AT_ONCE) {
            reader.warm(few.iter().copied());
            tails.extend(few.iter().filter_map(|&id| Some((id, reader.find(id)?))));
        }
        treering_core::budget::give_way().await;
    }
    let Millis { first, last } = chunks.time();
    [chunks.base_ms(), first, last].into_iter().for_each(|time_ms| out.put_signed(time_ms));
    out.push(chunks.has_histograms().into());
    out.put_varint(tails.len() as u64);
    for some in tails.chunks(TURN_SERIES) {
        for &(id, tail) in some {
            chunks.copy(tail, &mut codes);
            put_id(out, id);
            out.put_bytes(&codes[..codes.len() - PADDING.len()]);
        }
        charge.raise_to(out.len())?;
        tokio::task::yield_now().await;
    }
    Ok(())
}

/// What [`encode`] made.
#[derive(Default)]
pub struct Message {
    pub new_series: Vec<NewSeries>,
    pub generations: Vec<Chains>,
}

/// What was sent of one generation's samples.
pub struct Chains {
    pub base_ms: i64,
    pub time: Millis,
    pub has_histograms: bool,
    /// With what follows them in the message, which serves as padding.
    bytes: Bytes,
    length: usize,
    landmarks: Vec<(Id, usize)>,
}

/// Where a reader's last search among [`Chains`] ended.
#[derive(Clone, Copy, Default)]
pub struct Place {
    /// Every chain before `offset` has a lower id.
    from: Id,
    offset: usize,
}

impl Message {
    pub fn decode(message: &Bytes) -> Result<Self> {
        let mut cursor = Cursor(message);
        let mut this = Self::default();
        if message.is_empty() {
            return Ok(this);
        }
        for _ in 0..cursor.count()? {
            let prefixes = take_id(&mut cursor)?.up_to(take_id(&mut cursor)?);
            let count = cursor.varint()? as usize;
            let has_ungrouped = cursor.byte()? != 0;
            let labels = NewLabels::Frame(message.slice_ref(cursor.bytes()?));
            this.new_series.push(NewSeries { prefixes, count, has_ungrouped, labels });
        }
        while cursor.0 != PADDING {
            let base_ms = cursor.signed()?;
            let first = cursor.signed()?;
            let last = cursor.signed()?;
            let has_histograms = cursor.byte()? != 0;
            let count = cursor.count()?;
            let bytes = message.slice_ref(cursor.0);
            let mut landmarks = Vec::new();
            for number in 0..count {
                let offset = bytes.len() - cursor.0.len();
                let id = take_id(&mut cursor)?;
                landmarks.extend((number % CHAINS_PER_LANDMARK == 0).then_some((id, offset)));
                cursor.bytes()?;
            }
            let time = Millis { first, last };
            let length = bytes.len() - cursor.0.len();
            this.generations.push(Chains {
                base_ms,
                time,
                has_histograms,
                bytes,
                length,
                landmarks,
            });
        }
        Ok(this)
    }

    pub fn is_empty(&self) -> bool {
        self.generations.iter().all(|chains| chains.length == 0)
    }
}

pub fn visit_frame(frame: &[u8], mut visit: impl FnMut(Id, &str)) -> Result<()> {
    let plain = inflate(frame)?;
    let mut cursor = Cursor(&plain);
    while !cursor.0.is_empty() {
        visit(take_id(&mut cursor)?, cursor.text()?);
    }
    Ok(())
}

impl Chains {
    pub fn ids(&self) -> impl Iterator<Item = Id> {
        let mut cursor = Cursor(&self.bytes[..self.length]);
        std::iter::from_fn(move || take_id(&mut cursor).ok().filter(|_| cursor.bytes().is_ok()))
    }

    /// A series' codes, and padding. It is fastest if ids rise from one search to the next.
    #[inline]
    pub fn codes(&self, id: Id, place: &mut Place) -> Option<&[u8]> {
        let id_at = |offset: usize| take_id(&mut Cursor(&self.bytes[offset..self.length])).ok();
        if id_at(place.offset) != Some(id) {
            let before = self.landmarks.partition_point(|landmark| landmark.0 <= id);
            let (from, offset) = self.landmarks[before.checked_sub(1)?];
            if id < place.from || offset > place.offset {
                *place = Place { from, offset };
            }
        }
        while place.offset < self.length {
            let mut cursor = Cursor(&self.bytes[place.offset..]);
            let found = take_id(&mut cursor).ok().filter(|&found| found <= id)?;
            let length = cursor.count().ok()?;
            let offset = self.bytes.len() - cursor.0.len() + length;
            *place = Place { from: Id { ordinal: found.ordinal + 1, ..found }, offset };
            if found == id {
                return cursor.0.get(..length + PADDING.len());
            }
        }
        None
    }
}
