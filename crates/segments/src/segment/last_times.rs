//! Each series' last time in a flush, stored outside that flush's files of samples.
//!
//! If one of those is lost, this shows which new samples it cannot contradict. Like an index, it lies in
//! the manifest if it is small. Otherwise it is a *spare*: a file of the same run that has no blocks, and so
//! leaves with the run's first compaction.

use treering_core::{Extent, FileBuilder, FileMeta, Result, TimeRange};
use treering_files::{FileWriter, Files};

use super::index::{Notes, Pages};
use crate::{
    codec::{
        Effort, Format, Value,
        cursor::{Cursor, Put},
        deflate, ids, inflate,
    },
    histogram::Flat,
    id::Id,
};

pub fn is_spare(file: &FileMeta) -> bool {
    [f64::KIND, Flat::KIND].contains(&file.kind) && file.records == 0
}

pub struct Writer {
    plain: Vec<u8>,
    last: (Id, i64),
}

impl Default for Writer {
    fn default() -> Self {
        Self { plain: Vec::new(), last: (Id::MIN, 0) }
    }
}

impl Writer {
    /// Ids must rise.
    pub fn push(&mut self, id: Id, times: &[i64]) {
        let Some(&last_ms) = times.last() else { return };
        ids::put(&mut self.plain, &mut self.last.0, id);
        self.plain.put_signed(last_ms.wrapping_sub(self.last.1));
        self.last.1 = last_ms;
    }

    /// Adds itself to the `run` of files that has its series.
    pub async fn finish(
        self,
        out: &FileWriter,
        mut run: Vec<FileMeta>,
        inline_bytes: usize,
    ) -> Result<Vec<FileMeta>> {
        let time = run.iter().fold(TimeRange::EMPTY, |all, file| all.hull(file.time));
        let Some(last) = run.last_mut() else { return Ok(run) };
        if self.plain.len() < inline_bytes {
            last.summary = [&last.summary[..], &self.plain].concat().into();
            return Ok(run);
        }
        let mut block = Vec::new();
        let mut file = FileBuilder::default();
        deflate(&self.plain, Effort::Quick, &mut block);
        file.push(&block);
        let summary = Notes::default().encode(&[], usize::MAX, &mut file).into();
        let spare = out.put(file, FileMeta { time, records: 0, summary, ..last.clone() }).await?;
        run.push(spare);
        Ok(run)
    }
}

/// For each of some rising points, whether a `lost` file may hold it. `None` if nothing tells.
pub async fn may_hold(
    files: &Files,
    (lost, list): (&FileMeta, &[FileMeta]),
    points: &[(Id, i64)],
) -> Result<Option<Vec<bool>>> {
    for file in list.iter().filter(|file| file.kind == lost.kind && file.stem() == lost.stem()) {
        let plain = read(files, file).await?;
        if !plain.is_empty() {
            return compare(Cursor(&plain), points).map(Some);
        }
    }
    Ok(None)
}

async fn read(files: &Files, file: &FileMeta) -> Result<Vec<u8>> {
    if is_spare(file) {
        let offset = FileBuilder::default().size() as u32;
        let length = (file.size as u32).saturating_sub(offset);
        return inflate(&files.block(file, Extent { offset, length }).await?);
    }
    let (_, mut rest) = Notes::of(file)?;
    Pages::decode(&mut rest, Format::of(file))?;
    Ok(rest.0.to_vec())
}

fn compare(mut cursor: Cursor<'_>, points: &[(Id, i64)]) -> Result<Vec<bool>> {
    let mut entry = None::<(Id, i64)>;
    let mut held = Vec::with_capacity(points.len());
    for &(id, time_ms) in points {
        while entry.is_none_or(|entry| entry.0 < id) && !cursor.0.is_empty() {
            let (id, last_ms) = entry.get_or_insert((Id::MIN, 0));
            ids::take(&mut cursor, id, Format::Two)?;
            *last_ms = last_ms.wrapping_add(cursor.signed()?);
        }
        held.push(entry.is_some_and(|entry| entry.0 == id && time_ms <= entry.1));
    }
    Ok(held)
}
