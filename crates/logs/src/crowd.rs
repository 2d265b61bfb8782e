//! Finds repeats in streams whose runs nearly all overlap, as after a backfill in random order.
//!
//! Comparing such runs in pairs is quadratic. Instead one pass over their blocks finds the times
//! that a stream has twice, and a second decodes only the entries at those times.

use std::sync::Arc;

use hashbrown::HashSet;
use itertools::Itertools;
use tokio::sync::OnceCell;
use treering_core::{Result, budget::give_way};

use crate::{
    ordinal::{Seen, digests},
    piece::Piece,
    rows::{Columns, Rows},
};

/// More entries than this are dealt into rounds, which bounds the memory.
const ROUND_ROWS: usize = 8 << 20;
const BLOCKS_AT_ONCE: usize = 32;

/// The crowded runs of one database. The first reader that needs its repeats finds them for all.
pub(crate) struct Crowd {
    /// In source order.
    members: Vec<Piece>,
    repeats: OnceCell<Vec<Vec<u32>>>,
}

impl Crowd {
    pub fn new(members: Vec<Piece>) -> Arc<Self> {
        Arc::new(Self { members, repeats: OnceCell::new() })
    }

    /// The rows of a member that an earlier one also has, rising.
    pub async fn repeats_of(&self, member: usize) -> Result<&[u32]> {
        Ok(&self.repeats.get_or_try_init(|| self.find_repeats()).await?[member])
    }

    async fn find_repeats(&self) -> Result<Vec<Vec<u32>>> {
        let runs = self.members.iter().flat_map(Piece::runs);
        let rounds = runs.map(|run| run.count as usize).sum::<usize>().div_ceil(ROUND_ROWS) as u64;
        let mut repeats = vec![Vec::new(); self.members.len()];
        for round in 0..rounds {
            let is_due = |instant: u64| ((instant >> 32) * rounds) >> 32 == round;
            let mut all = Vec::new();
            self.each_block(Columns::TIMES, |_, piece, rows| {
                all.extend(
                    instants(piece, rows).map(|instant| instant.2).filter(|&time| is_due(time)),
                );
                Ok(())
            })
            .await?;
            all.sort_unstable();
            let pairs = all.into_iter().tuple_windows();
            let tied: HashSet<_> = pairs.filter_map(|(a, b)| (a == b).then_some(a)).collect();
            if tied.is_empty() {
                continue;
            }

            let mut seen = Seen::default();
            self.each_block(Columns::TEXT, |member, piece, rows| {
                let ties =
                    instants(piece, rows).filter(|instant| tied.contains(&instant.2)).collect_vec();
                let texts = rows.texts(&ties.iter().map(|tie| tie.0).collect_vec())?;
                for (&(row, stream, _), text) in ties.iter().zip(texts.iter()) {
                    let time = rows.times.nanos[row as usize];
                    let ordinal = rows.times.ordinal(row as usize);
                    if !seen.insert((stream, time), digests(text, ordinal)) {
                        repeats[member].push(row);
                    }
                }
                Ok(())
            })
            .await?;
        }
        repeats.iter_mut().for_each(|rows| rows.sort_unstable());
        Ok(repeats)
    }

    async fn each_block(
        &self,
        columns: Columns,
        mut visit: impl FnMut(usize, &Piece, &Rows) -> Result<()>,
    ) -> Result<()> {
        let of_sources = self.members.chunk_by(Piece::shares_source);
        let batches = of_sources.flat_map(|pieces| pieces.chunks(BLOCKS_AT_ONCE)).collect_vec();
        let mut member = 0;
        for pieces in batches {
            let source = &pieces[0].source;
            let blocks = pieces.iter().map(|p| p.block).collect_vec();
            for (piece, rows) in pieces.iter().zip(source.open(&blocks, columns).await?) {
                visit(member, piece, &rows).map_err(|error| source.blame(error))?;
                member += 1;
                give_way().await;
            }
        }
        Ok(())
    }
}

/// Each picked row, its stream, and a hash of its stream and time.
fn instants<'a>(piece: &'a Piece, rows: &'a Rows) -> impl Iterator<Item = (u32, u32, u64)> {
    piece.picks.iter().flat_map(move |pick| {
        piece.run(pick).rows().map(move |row| {
            let time = rows.times.nanos[row].to_le_bytes();
            (row as u32, pick.stream, treering_columns::token_hash(&time, pick.stream.into()))
        })
    })
}
