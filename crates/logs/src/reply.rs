//! Unflushed lines for a reader on another node: the blocks that it may want, as they are held.

use std::sync::Arc;

use bytes::Bytes;
use treering_core::{Charge, Query, Result, Selection, wire};

use crate::{
    head::Head,
    index::{Index, IndexBuilder},
    piece::Piece,
    scan::Search,
    source::{Held, Source},
};

pub(crate) async fn encode(head: Head, selection: &Selection, query: &Query) -> Result<Bytes> {
    let (select, order) = wire::decode(&selection.filter)?;
    let search = Search::new(&selection.tenant, selection.keys.clone(), select, order);
    let mut charge = Charge::new(query);
    let sources = head.sources(&search, selection.time, &mut charge).await?;
    let mut pieces = search.pieces_of(&sources, selection.time).await?;
    let runs = pieces.iter().flat_map(Piece::runs).map(|run| run.time());
    let time = search.within_limit(selection.time, runs);
    pieces.retain(|piece| piece.time().overlaps(time));

    let mut sent = Vec::new();
    for pieces in pieces.chunk_by(Piece::shares_source) {
        let source = &pieces[0].source;
        let mut index = IndexBuilder::default();
        let mut held = Vec::new();
        for &Piece { block, .. } in pieces {
            index.push(source.index.blocks[block].clone(), source.index.streams_and_runs(block));
            charge.add(source.held()[block].memory_bytes())?;
            held.push(source.held()[block].clone());
        }
        sent.push((index.index, held));
    }
    Ok(if sent.is_empty() { Bytes::new() } else { wire::encode(&sent) })
}

pub(crate) fn decode(reply: &[u8]) -> Result<Vec<Arc<Source>>> {
    let sent: Vec<(Index, Vec<Held>)> =
        if reply.is_empty() { Vec::new() } else { wire::decode(reply)? };
    Ok(sent.into_iter().map(|(index, held)| Source::in_memory(index, held)).collect())
}
