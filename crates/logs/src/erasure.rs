//! Leaves erased lines out of reads and rewrites. A run that is erased whole is never opened, and
//! the erased lines of others count as repeats.

use itertools::Itertools;
use treering_core::{
    Erased, ErasedByTenant, FileMeta, Result, Tenant, Timestamp, budget::give_way,
};
use treering_engine::ErasedOf;
use treering_files::Files;

use crate::{compact::sources_of, entry::field_of, piece::Piece, rows::Columns};

impl Piece {
    pub fn erase<'a>(&mut self, erased: impl Fn(&Tenant) -> Option<&'a Erased>) {
        let index = &self.source.index;
        self.picks.retain_mut(|pick| {
            let run = &index.runs[pick.run as usize];
            let stream = index.stream_of(run);
            let time = run.time();
            let Some(erased) = erased(&stream.tenant).filter(|erased| erased.reaches(time)) else {
                return true;
            };
            let holes = erased.holes(&stream.labels.iter());
            let is_kept = !holes.cover(time);
            if is_kept && holes.reach(time) {
                pick.contested = true;
                self.holes.push((pick.run, holes));
            }
            is_kept
        });
    }

    /// Whether it is all of its block.
    pub fn is_whole(&self) -> bool {
        self.holes.is_empty() && self.picks.len() == self.source.index.blocks[self.block].runs.len()
    }

    /// Rising.
    pub async fn erased_rows(&self) -> Result<Vec<u32>> {
        let source = &self.source;
        let mut erased = Vec::new();
        let runs =
            || self.holes.iter().map(|(run, holes)| (&source.index.runs[*run as usize], holes));
        let needs_text = runs().any(|(run, holes)| holes.need_text(run.time()));
        let columns = if needs_text { Columns::TEXT } else { Columns::TIMES };
        let rows = source.open(&[self.block], columns).await?.remove(0);
        // Each call decodes the whole block's columns, so all runs share one.
        let all = runs().flat_map(|(run, _)| run.rows()).map(|row| row as u32).collect_vec();
        let texts = needs_text
            .then(|| rows.texts(&all))
            .transpose()
            .map_err(|error| source.blame(error))?;
        let each = runs().flat_map(|(run, holes)| run.rows().map(move |row| (run, holes, row)));
        for (at, (run, holes, row)) in each.enumerate() {
            let labels = &source.index.stream_of(run).labels;
            let field = |name: &str| field_of(&labels.iter(), texts.as_ref()?.get(at), name);
            if holes.have(Timestamp(rows.times.nanos[row]), field) {
                erased.push(row as u32);
            }
        }
        give_way().await;
        Ok(erased)
    }
}

/// What to leave out of a file, if it has any erased line.
pub(crate) async fn found_in(
    files: &Files,
    file: &FileMeta,
    erased: &ErasedOf<'_>,
) -> Result<Option<ErasedByTenant>> {
    let sources = sources_of(files, file).await?;
    let tenants =
        sources.iter().flat_map(|source| &source.index.streams).map(|stream| &stream.tenant);
    let mut all = ErasedByTenant::from_iter(
        tenants.dedup().unique().map(|tenant| (tenant.clone(), erased(tenant))),
    );
    all.retain(|_, erased| erased.reaches(file.time));
    for source in sources.iter().filter(|_| !all.is_empty()).collect_vec() {
        for mut piece in Piece::select(source, |_| true) {
            let runs = piece.picks.len();
            piece.erase(|tenant| all.get(tenant));
            if piece.picks.len() < runs
                || !piece.is_whole() && !piece.erased_rows().await?.is_empty()
            {
                return Ok(Some(all));
            }
        }
        give_way().await;
    }
    Ok(None)
}
