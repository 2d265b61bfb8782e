//! Hands a frozen generation to the files, series by series.

use treering_core::{FileMeta, Result};
use treering_files::FileWriter;

use super::{
    WARM_AT_ONCE,
    chunks::decode,
    ending::Marked,
    generation::Generation,
    loss::is_placeholder,
    postings::{Postings, Speller},
    unapplied::Cut,
};
use crate::{
    codec::cursor::{Cursor, Put},
    id::Id,
    row::{append_floats, take_histogram},
    samples::Millis,
    stored::Flush,
};
use foldhash::HashMap;

const SORT_AT_ONCE: usize = 64 << 10;
/// About a millisecond of work, in bytes of codes or of labels.
const TURN_BYTES: usize = 128 << 10;

/// Leaves out the orphans that are not `adopted`.
pub async fn write(
    (Generation { chunks, postings, .. }, cut): (&Generation, &Cut),
    marks: &[Marked],
    adopted: &HashMap<Id, Id>,
    sequence: u64,
    out: &FileWriter,
) -> Result<Vec<FileMeta>> {
    let mut flush = Flush::new(out, sequence);
    let mut turn_bytes = 0;
    let mut pause = async |flush: &mut Flush<'_>, bytes: usize| {
        turn_bytes += bytes;
        if turn_bytes >= TURN_BYTES {
            turn_bytes = 0;
            flush.pause().await?;
        }
        Result::<()>::Ok(())
    };
    marks.iter().for_each(|&(id, time_ms, mark)| flush.mark(id, time_ms, mark));

    let mut new = Vec::from_iter(postings.all().filter(|&(id, _)| cut.takes(id)));
    let mut stored = String::new();
    let mut speller = Speller::default();
    sort(&mut new).await;
    for (at, &(id, place)) in new.iter().enumerate() {
        Postings::look_ahead(&new[at..], |entry| (postings, entry.1));
        let row = postings.row(place);
        speller.spell(postings, row).clone_into(&mut stored);
        row.variant().mark(&mut stored);
        flush.labels(id, row.first_ms(), &stored);
        pause(&mut flush, stored.len()).await?;
    }

    let mut series: Vec<_> = chunks.reader().series().collect();
    if !adopted.is_empty() {
        series.iter_mut().for_each(|(id, _)| *id = *adopted.get(id).unwrap_or(id));
    }
    series.retain(|&(id, _)| !is_placeholder(id));
    sort(&mut series).await;
    let mut codes = Vec::new();
    let mut floats = Run::default();
    // A histogram takes eight times the memory once it is decoded.
    let mut histograms = Run::default();
    let mut coded = Vec::new();
    for (at, &(id, line)) in series.iter().enumerate() {
        if at % WARM_AT_ONCE == 0 {
            chunks.warm(series[at..].iter().take(WARM_AT_ONCE).map(|chain| chain.1).collect());
        }
        chunks.copy(chunks.published(line), &mut codes);
        if chunks.has_histograms() {
            decode(
                &codes,
                chunks.base_ms(),
                |time_ms, value| floats.push(time_ms, value),
                |time_ms, mut cursor| {
                    histograms.push(time_ms, coded.len());
                    cursor.bytes().map(|list| coded.put_bytes(list))
                },
            )?;
        } else {
            append_floats(
                &codes,
                chunks.base_ms(),
                Millis::ALL,
                &mut floats.times,
                &mut floats.values,
            );
        }
        // An orphan's series may have a second chain.
        if series.get(at + 1).is_none_or(|next| next.0 != id) {
            if floats.sort() {
                flush.floats(id, &floats.times, &floats.values);
            }
            if histograms.sort() {
                let take = |&at: &usize| take_histogram(&mut Cursor(&coded[at..]));
                let values = histograms.values.iter().map(take);
                flush.histograms(id, &histograms.times, values).await?;
            }
            floats.clear();
            histograms.clear();
            coded.clear();
        }
        pause(&mut flush, codes.len()).await?;
    }
    flush.finish().await
}

/// Sorts a few milliseconds' worth at a time, since a million series take a tenth of a second.
async fn sort(series: &mut [(Id, u32)]) {
    let key = |(id, _): &(Id, u32)| u128::from(id.prefix()) << 32 | u128::from(id.ordinal);
    let mut unsorted = vec![series];
    while let Some(some) = unsorted.pop() {
        if some.len() <= SORT_AT_ONCE {
            some.sort_unstable_by_key(key);
        } else {
            let (lower, _, upper) = some.select_nth_unstable_by_key(some.len() / 2, key);
            unsorted.extend([upper, lower]);
        }
        treering_core::budget::give_way().await;
    }
}

/// One series' samples of one kind.
#[derive(Default)]
struct Run<V> {
    times: Vec<i64>,
    values: Vec<V>,
}

impl<V> Run<V> {
    #[inline]
    fn push(&mut self, time_ms: i64, value: V) {
        self.times.push(time_ms);
        self.values.push(value);
    }

    /// Puts the samples in order of time, and says whether there are any.
    #[inline]
    fn sort(&mut self) -> bool {
        if !self.times.is_sorted_by(|a, b| a < b) {
            let mut rows: Vec<_> = self.times.drain(..).zip(self.values.drain(..)).collect();
            rows.sort_by_key(|row| row.0);
            rows.dedup_by_key(|row| row.0);
            (self.times, self.values) = rows.into_iter().unzip();
        }
        !self.times.is_empty()
    }

    #[inline]
    fn clear(&mut self) {
        self.times.clear();
        self.values.clear();
    }
}
