//! Fetching one database's records from a slot.

use std::ops::Range;

use bytes::Bytes;
use treering_bucket::Bucket;
use treering_core::{Error, Result, budget};

use super::{
    Record, Slot, Source, end, format1,
    slot::{Footer, Span, cut_short},
};

/// By signal, the `wanted` records, or why they are lost. A section may be sound beside a damaged one.
pub async fn fetch(
    bucket: &Bucket,
    slot: &Slot,
    wanted: [bool; 3],
) -> Result<[Result<Vec<Record>>; 3]> {
    let blame = |error: Error| error.in_object(slot.path());
    let has_section = |index: usize| slot.spans.as_ref().is_none_or(|spans| spans[index].is_some());
    let wanted = std::array::from_fn(|index| wanted[index] && has_section(index));
    let found = match fetch_sections(bucket, slot, wanted).await.map_err(blame) {
        Err(lost @ (Error::Stale(_) | Error::Corrupt(_))) => [(); 3].map(|()| Err(lost.clone())),
        found => found?.map(|records| records.map_err(blame)),
    };
    let mut wanted = wanted.into_iter();
    Ok(found.map(|records| if wanted.next() == Some(true) { records } else { Ok(Vec::new()) }))
}

async fn fetch_sections(
    bucket: &Bucket,
    slot: &Slot,
    wanted: [bool; 3],
) -> Result<[Result<Vec<Record>>; 3]> {
    let download = |range: Option<Range<u64>>| {
        let bytes = range.as_ref().map_or(slot.size, |range| range.end - range.start);
        let bucket = bucket.clone();
        let path = slot.path();
        budget::download(bytes, async move { bucket.download(&path, range).await })
    };
    if slot.cut_at.is_some() {
        let mut cause = format!("object {} is missing, with any after it", slot.path());
        if let Some(log) = slot.source.log()
            && let Some(Err(note)) = end::read(bucket, log).await?
        {
            cause += &format!(", unless the log ended there ({note})");
        }
        return Err(Error::Stale(cause));
    }
    if let Some(spans) = &slot.spans {
        if let Some(whole) = &slot.whole {
            return Ok(cut(spans, whole, 0));
        }
        let needed = spans.iter().zip(wanted).filter_map(|(span, is)| span.as_ref().filter(|_| is));
        let Some(all) = needed.map(|span| span.bytes.clone()).reduce(|a, b| a.start..b.end) else {
            return Ok(cut(spans, &Bytes::new(), 0));
        };
        // It is cut short, or was not listed.
        if all.end > slot.size {
            return Ok(cut(spans, &download(None).await?, 0));
        }
        let bytes = match &slot.batches {
            Some(batches) => {
                batches.read(slot.number, all.clone(), |range| download(Some(range))).await
            }
            None => download(Some(all.clone())).await,
        };
        return Ok(cut(spans, &bytes?, all.start));
    }
    let whole = match &slot.whole {
        Some(whole) => whole.clone(),
        None => download(None).await?,
    };
    let Source::Shared { log, .. } = slot.source else {
        return Ok(format1::decode(&whole)?.0.map(Ok));
    };
    let directory =
        Footer::of_whole(&whole, log, slot.number)?.directories.pop().unwrap_or_default();
    Ok(cut(&directory.spans(slot.owner), &whole, 0))
}

/// Takes sections out of `bytes`, which begin at `start` in their slot.
fn cut(spans: &[Option<Span>; 3], bytes: &Bytes, start: u64) -> [Result<Vec<Record>>; 3] {
    spans.each_ref().map(|span| {
        let Some(Span { bytes: Range { start: from, end }, .. }) = *span else {
            return Ok(Vec::new());
        };
        let range = from.checked_sub(start).map(|from| from as usize..(end - start) as usize);
        let section = range.and_then(|range| bytes.get(range)).ok_or_else(cut_short)?;
        // A copy, or a table that keeps one record would keep every database's share of the slot.
        Record::decode_all(&Bytes::copy_from_slice(section))
    })
}
