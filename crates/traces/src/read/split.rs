//! Cuts a unit whose blocks are known into units of a bounded size.

use std::cmp::Reverse;

use treering_core::{Key, KeyRange, TimeRange, Timestamp};

use super::unit::{Candidate, Piece};
use crate::summary::key_hull;

/// A unit reads about this many spans.
const UNIT_SPANS: u64 = 128 << 10;
/// Each unit of whole traces reads most blocks of its time, so there should be few of them.
const WHOLE_TRACES_UNIT_SPANS: u64 = 512 << 10;
/// A larger span counts as several.
const USUAL_SPAN_BYTES: u64 = 128;

type Cut = (TimeRange, Piece);

fn weight(candidate: &Candidate) -> u64 {
    let entry = candidate.stored.entry(candidate.block);
    let bytes = u64::from(entry.front.length) + u64::from(entry.values.length);
    u64::from(entry.spans).max(bytes / USUAL_SPAN_BYTES)
}

/// The newest blocks come alone, since they may be enough, and then ever more together.
pub(super) fn by_recency(time: TimeRange, mut piece: Piece, whole_traces: bool) -> Vec<Cut> {
    let mut blocks = std::mem::take(&mut piece.blocks);
    blocks.sort_by_key(|candidate| Reverse(candidate.time.end));
    let mut cuts = Vec::from_iter(piece.head.is_some().then(|| (time, piece.clone())));
    let mut rest = &blocks[..];
    let mut done = 0;
    while let Some(first) = rest.first() {
        let (mut spans, taken);
        spans = weight(first);
        let more = rest[1..].iter().take_while(|candidate| {
            spans += weight(candidate);
            spans <= if whole_traces { WHOLE_TRACES_UNIT_SPANS } else { UNIT_SPANS.min(done) }
        });
        (taken, rest) = rest.split_at(1 + more.count());
        done += taken.iter().map(weight).sum::<u64>();
        let taken_time =
            taken.iter().fold(TimeRange::EMPTY, |hull, candidate| hull.hull(candidate.time));
        cuts.push((taken_time, Piece { blocks: taken.to_vec(), head: None, ..piece.clone() }));
    }
    cuts
}

/// Cuts into pieces that share no span: by service, and a large service by time.
pub(super) fn disjointly(time: TimeRange, mut piece: Piece, whole_traces: bool) -> Vec<Cut> {
    let most = if whole_traces { WHOLE_TRACES_UNIT_SPANS } else { UNIT_SPANS };
    let mut blocks = std::mem::take(&mut piece.blocks);
    let entry = |candidate: &Candidate| candidate.stored.entry(candidate.block).clone();
    if blocks.iter().any(|candidate| entry(candidate).keys.is_some()) {
        let spans = blocks.iter().map(weight).sum::<u64>();
        let hull = piece.keys.ranges().iter().copied().reduce(key_hull).unwrap_or(KeyRange::ALL);
        let each = intervals(hull, spans.div_ceil(WHOLE_TRACES_UNIT_SPANS).max(1)).map(|keys| {
            let overlapping = blocks.iter().filter(|one| {
                entry(one).keys.is_none_or(|block_keys| block_keys.intersect(keys).is_some())
            });
            (
                time,
                Piece {
                    blocks: overlapping.cloned().collect(),
                    keys: piece.keys.clip(keys),
                    ..piece.clone()
                },
            )
        });
        return each.collect();
    }

    blocks.sort_by_key(|candidate| *entry(candidate).services.start());
    let mut firsts = vec![0];
    let mut spans = 0;
    for alike in blocks.chunk_by(|a, b| entry(a).services.start() == entry(b).services.start()) {
        let alike_spans = alike.iter().map(weight).sum::<u64>();
        if spans > 0 && spans + alike_spans > most {
            firsts.push(*entry(&alike[0]).services.start());
            spans = 0;
        }
        spans += alike_spans;
    }
    let mut cuts = Vec::new();
    for (position, &first) in firsts.iter().enumerate() {
        let last = firsts.get(position + 1).map_or(u32::MAX, |next| next - 1);
        let before = &blocks[..blocks.partition_point(|one| *entry(one).services.start() <= last)];
        let overlapping =
            before.iter().filter(|one| *entry(one).services.end() >= first).cloned().collect();
        by_time(
            time,
            Piece { services: first..=last, ..piece.clone() },
            overlapping,
            2 * most,
            &mut cuts,
        );
    }
    cuts
}

fn by_time(
    mut time: TimeRange,
    piece: Piece,
    mut blocks: Vec<Candidate>,
    most: u64,
    out: &mut Vec<Cut>,
) {
    blocks.sort_by_key(|candidate| Reverse(candidate.time.end));
    let mut starts = Vec::new();
    let mut spans = 0;
    for candidate in &blocks {
        if spans >= most {
            starts.push(candidate.time.end);
            spans = 0;
        }
        spans += weight(candidate);
    }
    for start in starts.into_iter().chain([Timestamp::MIN]) {
        let slice = time.intersect(TimeRange::new(start, Timestamp::MAX));
        if !slice.is_empty() {
            let blocks = blocks.iter().filter(|one| one.time.overlaps(slice)).cloned().collect();
            out.push((slice, Piece { blocks, ..piece.clone() }));
            time.end = slice.start;
        }
    }
}

fn intervals(keys: KeyRange, count: u64) -> impl Iterator<Item = KeyRange> {
    let first = u128::from(keys.first.0);
    let width = u128::from(keys.last.0 - keys.first.0) + 1;
    let count = width.min(count.into());
    let edge = move |n: u128| first + width * n / count;
    (0..count).map(move |n| KeyRange::new(Key(edge(n) as u64), Key((edge(n + 1) - 1) as u64)))
}
