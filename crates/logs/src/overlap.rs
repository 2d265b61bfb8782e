//! Finds the entries that an earlier source also holds.
//!
//! Copies share a stream and a time, so the indexes rule out nearly every pair of blocks, and the
//! time columns nearly all the rest. Text is decoded only for entries that tie. Each block is
//! judged alone, so no merge ties blocks together and all can be read in parallel.

use std::sync::{Arc, atomic::Ordering};

use hashbrown::HashMap;
use itertools::Itertools;
use treering_columns::token_hash;
use treering_core::{Labels, Result, Tenant, TimeRange, budget::give_way};

use crate::{
    crowd::Crowd,
    ordinal::{Seen, digests},
    piece::{Pick, Piece, Rival},
    rows::{Columns, Rows},
    source::Source,
};

/// How many rival blocks are open at once.
const RIVALS_AT_ONCE: usize = 32;
/// How many pairs of blocks have their text open at once.
const TIES_AT_ONCE: usize = 16;
/// A stream with more overlapping pairs than this for each run is left to [`Crowd`].
const MAX_PAIRS_PER_RUN: usize = 3;

/// Gives each stream one number across sources.
#[derive(Default)]
pub(crate) struct StreamNumbers {
    /// By tenant, and then by the hash of the labels.
    numbers: HashMap<Tenant, HashMap<u128, u32>>,
    pub labels: Vec<Labels>,
}

impl StreamNumbers {
    pub async fn assign(&mut self, pieces: &mut [Piece]) {
        for pieces in pieces.chunk_by_mut(Piece::shares_source) {
            give_way().await;
            let index = pieces[0].source.index.clone();
            let mut known = vec![None; index.streams.len()];
            let stream_of = |pick: &Pick| index.runs[pick.run as usize].stream as usize;
            let mut picks = pieces.iter_mut().flat_map(|piece| &mut piece.picks).peekable();
            while let Some(first) = picks.peek() {
                let tenant = &index.streams[stream_of(first)].tenant;
                let numbers = self.numbers.entry(tenant.clone()).or_default();
                while let Some(pick) =
                    picks.next_if(|p| index.streams[stream_of(p)].tenant == *tenant)
                {
                    let in_index = stream_of(pick);
                    let labels = &mut self.labels;
                    pick.stream = *known[in_index].get_or_insert_with(|| {
                        *numbers.entry(index.streams[in_index].id.label_hash()).or_insert_with(
                            || {
                                labels.push(index.streams[in_index].labels.clone());
                                labels.len() as u32 - 1
                            },
                        )
                    });
                }
            }
        }
    }
}

/// A picked run of a stream that two sources may both have at some time.
struct Suspect {
    stream: u32,
    time: TimeRange,
    piece: usize,
    pick: usize,
}

/// Notes each piece's rivals, or its place in a crowd. The pieces are of one database, in source
/// order, and numbered below `stream_count`.
pub(crate) async fn find_rivals(pieces: &mut [Piece], stream_count: usize) {
    let mut crowded = Vec::new();
    for runs in suspects(pieces, stream_count).await.chunk_by(|a, b| a.stream == b.stream) {
        give_way().await;
        let pairs = runs.iter().enumerate().flat_map(|(at, run)| {
            let later = runs[at + 1..].iter().take_while(|other| other.time.start < run.time.end);
            later.map(move |other| [run, other])
        });
        if pairs.clone().nth(MAX_PAIRS_PER_RUN * runs.len()).is_some() {
            crowded.extend(runs.iter().map(|run| (run.piece, run.pick)));
            continue;
        }
        for mut pair in pairs {
            pair.sort_unstable_by_key(|run| run.piece);
            let [earlier, later] = pair;
            let theirs = &pieces[earlier.piece];
            if !theirs.source.is_sibling(&pieces[later.piece].source) {
                let source = theirs.source.clone();
                let block = theirs.block;
                let run = theirs.picks[earlier.pick].run;
                let contested = &mut pieces[later.piece];
                contested.picks[later.pick].contested = true;
                contested.rivals.push(Rival {
                    source,
                    block,
                    run,
                    contested_run: contested.picks[later.pick].run,
                });
            }
        }
    }

    for piece in pieces.iter_mut().filter(|piece| !piece.rivals.is_empty()) {
        if piece.cleared().load(Ordering::Relaxed) == fingerprint(&piece.rivals) {
            piece.acquit();
        }
    }

    crowded.sort_unstable();
    let by_piece = || crowded.chunk_by(|a, b| a.0 == b.0);
    let members = by_piece().map(|runs| {
        let piece = &mut pieces[runs[0].0];
        runs.iter().for_each(|&(_, pick)| piece.picks[pick].contested = true);
        Piece::new(&piece.source, piece.block, runs.iter().map(|run| piece.picks[run.1]).collect())
    });
    let crowd = Crowd::new(members.collect());
    for (member, runs) in by_piece().enumerate() {
        pieces[runs[0].0].crowd = Some((crowd.clone(), member));
    }
}

/// Names a set of rivals, in any order. It is never zero.
fn fingerprint(rivals: &[Rival]) -> u64 {
    let hashes = rivals.iter().map(|rival| {
        let runs = u64::from(rival.run) << 32 | u64::from(rival.contested_run);
        token_hash(
            &(u128::from(rival.source.index.derived.serial) << 64 | u128::from(runs)).to_le_bytes(),
            0,
        )
    });
    hashes.fold(0, u64::wrapping_add).max(1)
}

/// By stream and start. A stream that is sent in order has none, and costs no sorting.
async fn suspects(pieces: &[Piece], stream_count: usize) -> Vec<Suspect> {
    let mut earlier = vec![TimeRange::EMPTY; stream_count];
    let mut shared = earlier.clone();
    for siblings in pieces.chunk_by(|a, b| a.shares_source(b) || a.source.is_sibling(&b.source)) {
        give_way().await;
        let runs = siblings.iter().flat_map(|piece| {
            piece.picks.iter().map(|pick| (pick.stream as usize, piece.run(pick).time()))
        });
        for (stream, time) in runs.clone().filter(|run| earlier[run.0].overlaps(run.1)) {
            shared[stream] = shared[stream].hull(earlier[stream].intersect(time));
        }
        runs.for_each(|(stream, time)| earlier[stream] = earlier[stream].hull(time));
    }
    let mut suspects = Vec::new();
    for (at, piece) in pieces.iter().enumerate() {
        for (pick, picked) in piece.picks.iter().enumerate() {
            let time = piece.run(picked).time();
            if shared[picked.stream as usize].overlaps(time) {
                suspects.push(Suspect { stream: picked.stream, time, piece: at, pick });
            }
        }
    }
    suspects.sort_unstable_by_key(|run| (run.stream, run.time.start));
    suspects
}

/// An open block, and those of its rows that an earlier source has or that are erased, rising.
pub(crate) struct Opened {
    pub rows: Rows,
    pub repeats: Vec<u32>,
}

/// Opens pieces of one source. Only those that nothing contests may have rounded times.
pub(crate) async fn open(pieces: &[&Piece], columns: Columns) -> Result<Vec<Opened>> {
    let Some(first) = pieces.first() else { return Ok(Vec::new()) };
    let blocks: Vec<_> = pieces.iter().map(|piece| piece.block).collect();
    let opened = first.source.open(&blocks, columns).await?.into_iter();
    let mut opened: Vec<_> = opened.map(|rows| Opened { rows, repeats: Vec::new() }).collect();

    let mut contests = Vec::new();
    for (at, piece) in pieces.iter().enumerate() {
        if let Some((crowd, member)) = &piece.crowd {
            opened[at].repeats = crowd.repeats_of(*member).await?.to_vec();
        }
        // One very late entry stretches a run over many others, none of which need be opened.
        let is_reached = |rival: &&Rival| {
            let our_run = &first.source.index.runs[rival.contested_run as usize];
            let time = rival.source.index.runs[rival.run as usize].time();
            !opened[at].rows.within(our_run, time).is_empty()
        };
        contests.extend(piece.rivals.iter().filter(is_reached).map(|rival| (rival, at)));
    }
    let address = |rival: &Rival| Arc::as_ptr(&rival.source).addr();
    contests.sort_by_key(|&(rival, at)| (address(rival), rival.block, at));
    for of_source in contests.chunk_by(|a, b| address(a.0) == address(b.0)) {
        let source = &of_source[0].0.source;
        let by_block: Vec<_> = of_source.chunk_by(|a, b| a.0.block == b.0.block).collect();
        for some in by_block.chunks(RIVALS_AT_ONCE) {
            let blocks: Vec<_> = some.iter().map(|contests| contests[0].0.block).collect();
            let mut tied = Vec::new();
            for (theirs, contests) in source.open(&blocks, Columns::TIMES).await?.iter().zip(some) {
                for contests in contests.chunk_by(|a, b| a.1 == b.1) {
                    let (rival, at) = contests[0];
                    let sides = [(&*first.source, &opened[at].rows), (&**source, theirs)];
                    let ties = ties(sides, contests.iter().map(|contest| contest.0));
                    tied.extend((!ties[0].is_empty()).then_some((at, rival.block, ties)));
                }
            }
            while !tied.is_empty() {
                let tied = tied.drain(..tied.len().min(TIES_AT_ONCE)).collect_vec();
                let (ours, theirs): (Vec<_>, Vec<_>) =
                    tied.iter().map(|&(at, block, _)| (pieces[at].block, block)).unzip();
                let [ours, theirs] =
                    [ours, theirs].map(|all| all.into_iter().unique().collect_vec());
                let texts = futures::try_join!(
                    first.source.open(&ours, Columns::TEXT),
                    source.open(&theirs, Columns::TEXT)
                )?;
                let ours: HashMap<_, _> = ours.into_iter().zip(texts.0).collect();
                let theirs: HashMap<_, _> = theirs.into_iter().zip(texts.1).collect();
                for (at, block, ties) in tied {
                    let sides =
                        [(&*first.source, &ours[&pieces[at].block]), (&**source, &theirs[&block])];
                    let known = &mut opened[at].repeats;
                    let more = shared_rows(sides, ties)?;
                    *known = known.iter().copied().merge(more).dedup().collect();
                    give_way().await;
                }
            }
            give_way().await;
        }
    }
    for (piece, opened) in pieces.iter().zip(&opened) {
        if opened.repeats.is_empty() && !piece.rivals.is_empty() {
            piece.cleared().store(fingerprint(&piece.rivals), Ordering::Relaxed);
        }
    }
    for (piece, Opened { repeats, .. }) in pieces.iter().zip(&mut opened) {
        if !piece.holes.is_empty() {
            *repeats =
                piece.erased_rows().await?.into_iter().merge(repeats.drain(..)).dedup().collect();
        }
    }
    Ok(opened)
}

/// For each of two blocks, the rows that share a stream and a time with one of the other's, each
/// with the first block's run.
type Ties = [Vec<(u32, u32)>; 2];

fn ties<'a>(sides: [(&Source, &Rows); 2], rivals: impl Iterator<Item = &'a Rival>) -> Ties {
    let mut ties = [Vec::new(), Vec::new()];
    for rival in rivals {
        let runs = [(0, rival.contested_run), (1, rival.run)]
            .map(|(side, run)| &sides[side].0.index.runs[run as usize]);
        let [mut ours, mut theirs] =
            [0, 1].map(|side| sides[side].1.within(runs[side], runs[1 - side].time()));
        let times = sides.map(|(_, rows)| &rows.times.nanos);
        while !ours.is_empty() && !theirs.is_empty() {
            let time = times[0][ours.start];
            let their_time = times[1][theirs.start];
            for (side, rows) in [&mut ours, &mut theirs].into_iter().enumerate() {
                while rows.start < rows.end && times[side][rows.start] == time.min(their_time) {
                    if time == their_time {
                        ties[side].push((rows.start as u32, rival.contested_run));
                    }
                    rows.start += 1;
                }
            }
        }
    }
    ties
}

/// The rows of the first block that the second has too.
fn shared_rows(sides: [(&Source, &Rows); 2], mut ties: Ties) -> Result<Vec<u32>> {
    let [ours, theirs] = [0, 1].map(|side| {
        let (source, rows) = sides[side];
        let ties = &mut ties[side];
        ties.sort_unstable();
        let distinct: Vec<_> = ties.iter().map(|tie| tie.0).dedup().collect();
        let texts = rows.texts(&distinct).map_err(|error| source.blame(error))?;
        let identities =
            ties.chunk_by(|a, b| a.0 == b.0).zip(texts.iter()).flat_map(|(ties, text)| {
                let times = &rows.times;
                let at = ties[0].0 as usize;
                let line = digests(text, times.ordinal(at));
                ties.iter().map(move |&(row, run)| (row, (run, times.nanos[at]), line))
            });
        Result::<Vec<_>>::Ok(identities.collect())
    });
    let mut seen = Seen::default();
    theirs?.into_iter().for_each(|(_, key, line)| _ = seen.insert(key, line));
    let shared = ours?.into_iter().filter(|&(_, key, line)| seen.contains(key, line));
    Ok(shared.map(|tie| tie.0).collect())
}
