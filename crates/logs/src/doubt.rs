//! Repeats inside what a node of 0.3.0 has written.
//!
//! Such a node knows no [aliases](crate::ordinal). While it runs beside later gateways, it can put a
//! line and its resend into one block, or into two blocks of one flush or compaction. The first is
//! found here, and `overlap` finds the second as it does between files.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use itertools::Itertools;
use treering_core::Result;

use crate::{
    ordinal::{Seen, has_aliases},
    piece::Piece,
    rows::{Columns, Rows},
};

/// Ends a summary, or a reply of unflushed lines, whose writer knew aliases.
pub(crate) const MARK: u8 = 1;

/// What blocks that were written together may hold twice.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Repeats {
    None,
    /// Lines whose origins are aliases.
    #[default]
    Aliased,
}

impl Repeats {
    /// `rest` is what follows the part that 0.3.0 reads and writes.
    pub fn by_mark(rest: &[u8]) -> Self {
        if rest.first() == Some(&MARK) { Self::None } else { Self::Aliased }
    }
}

fn is_plain(piece: &Piece) -> &AtomicBool {
    &piece.source.index.derived.plain[piece.block]
}

/// Whether its block may have an origin that its writer did not know.
pub(crate) fn is_doubted(piece: &Piece) -> bool {
    piece.source.repeats == Repeats::Aliased && !is_plain(piece).load(Relaxed)
}

/// Whether a later gateway has given one of the rows an origin that 0.3.0 does not know.
pub(crate) fn shows_aliases(rows: &Rows) -> bool {
    rows.times.ordinals.iter().dedup().any(|&ordinal| has_aliases(ordinal))
}

/// The rows of a piece's block that repeat an earlier one, rising.
pub(crate) async fn repeats_within(piece: &Piece, rows: &Rows) -> Result<Vec<u32>> {
    // One that has been acquitted may have been opened without its ordinals.
    if !is_doubted(piece) || !piece.is_contested() {
        return Ok(Vec::new());
    }
    if !shows_aliases(rows) {
        is_plain(piece).store(true, Relaxed);
        return Ok(Vec::new());
    }
    let (ties, mut repeats) = (ties(piece, rows), Vec::new());
    if !ties.is_empty() {
        let opened = piece.source.open(&[piece.block], Columns::TEXT).await?;
        let texts = opened[0].texts(&ties.iter().map(|tie| tie.0).collect_vec());
        let (texts, mut seen) =
            (texts.map_err(|error| piece.source.blame(error))?, Seen::default());
        for (&(row, instant), text) in ties.iter().zip(texts.iter()) {
            if !seen.insert((instant, text), rows.times.ordinal(row as usize)) {
                repeats.push(row);
            }
        }
    }
    Ok(repeats)
}

/// The rows that share their stream and time with another, each with those two, rising.
fn ties(piece: &Piece, rows: &Rows) -> Vec<(u32, (u32, i64))> {
    let runs = piece.source.index.runs_of(piece.block).iter();
    let instants = runs.flat_map(|run| run.rows().map(|row| (run.stream, rows.times.nanos[row])));
    let counts = instants.clone().counts();
    (0..).zip(instants).filter(|(_, instant)| counts[instant] > 1).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use treering_core::{Labels, Tenant, wire};

    use super::*;
    use crate::{
        block::{Draft, Finished, Room},
        entry::Entry,
        index::IndexBuilder,
        ordinal::{Origin, Place, Request},
        overlap::{self, StreamNumbers},
        reply,
        source::{Held, Source},
        stream::{Stream, StreamId},
    };

    type Run<'a> = &'a [(i64, Origin, &'a str)];

    /// One stream's blocks, as a writer of 0.3.0 sends them. Each is a list of runs.
    fn reply_of_format_2(blocks: &[&[Run<'_>]]) -> bytes::Bytes {
        let (tenant, labels) = (Tenant::default(), Labels::from_pairs([("pod", "p")]));
        let stream = Stream { id: StreamId::new(tenant.seed(), &labels.iter()), tenant, labels };
        let (mut builder, mut held) = (IndexBuilder::default(), Vec::new());
        for runs in blocks {
            let mut draft = Draft::default();
            for run in *runs {
                let entries = run.iter().map(|&(time, origin, text)| Entry {
                    time,
                    ordinal: origin.first_ordinal(),
                    text: text.as_bytes(),
                });
                draft.fill(&stream, &mut &entries.collect_vec()[..], Room::MOST);
            }
            let Finished { entry, runs, content } = draft.encode(false);
            builder.push(entry, runs);
            held.push(Held::Encoded(content.into()));
        }
        wire::encode(&vec![(builder.index, held)])
    }

    /// For each block, whether it is contested, and its repeats.
    async fn read(source: &Arc<Source>) -> (Vec<bool>, Vec<Vec<u32>>) {
        let mut pieces = Piece::select(source, |_| true);
        StreamNumbers::default().assign(&mut pieces).await;
        overlap::find_rivals(&mut pieces, 1).await;
        let opened = overlap::open(&pieces.iter().collect_vec(), Columns::TIMES).await.unwrap();
        pieces.iter().zip(opened).map(|(piece, own)| (piece.is_contested(), own.repeats)).unzip()
    }

    #[tokio::test]
    async fn a_resend_is_found_in_the_same_run_another_run_or_another_block() {
        let request = |order| Origin::of(Request { lines: 0, order }, Place::Unsure);
        let (old, known, one, other) =
            (Origin::NONE, Origin::BY_CHANCE, request(1 << 30), request(2 << 30));
        let reply = reply_of_format_2(&[
            &[&[(1, old, "a"), (1, old, "b"), (1, one, "a"), (2, one, "a"), (2, other, "a")]],
            &[&[(3, known, "a"), (4, old, "a")], &[(3, one, "a"), (5, known, "a")]],
            &[&[(5, one, "b"), (5, one, "a")]],
            &[&[(6, one, "a"), (6, other, "b")]],
            &[&[(6, old, "b")]],
            &[&[(7, old, "a"), (7, old, "b")]],
        ]);
        let sources = reply::decode(&reply).unwrap();
        for is_first_read in [true, false] {
            let (contested, repeats) = read(&sources[0]).await;
            assert_eq!(contested, [true, true, true, true, true, is_first_read]);
            assert_eq!(repeats, [vec![2], vec![2], vec![1], vec![], vec![0], vec![]]);
        }
    }

    #[tokio::test]
    async fn so_it_is_where_all_blocks_overlap() {
        let texts = (0..20).map(|number| number.to_string()).collect_vec();
        let run = |text| [(1, Origin::NONE, text), (2, Origin::NONE, text)];
        let runs = texts.iter().map(|text| run(text.as_str())).collect_vec();
        for (last, is_repeat) in
            [((2, Origin::BY_CHANCE, "7"), true), ((2, Origin::NONE, "x"), false)]
        {
            let last = [last];
            let blocks = runs.iter().map(|run| [&run[..]]).chain([[&last[..]]]).collect_vec();
            let reply = reply_of_format_2(&blocks.iter().map(|runs| &runs[..]).collect_vec());
            let sources = reply::decode(&reply).unwrap();
            for is_first_read in [true, false] {
                let (contested, repeats) = read(&sources[0]).await;
                assert_eq!(contested, [is_first_read || is_repeat; 21]);
                assert_eq!(repeats.concat(), Vec::from_iter(is_repeat.then_some(0)));
            }
        }
    }
}
