//! Finds out whether the stream of a [lone line](crate::lone_line) has a fine clock.
//!
//! The answer changes a count only if the line has a copy. So files are asked only then, and once for a stream.

use futures::{StreamExt, TryStreamExt, stream};
use hashbrown::HashSet;
use itertools::Itertools;
use treering_core::{FileMeta, Result};
use treering_files::Files;

use super::{
    Mark, RecentLines, Shares,
    search::{Outline, PARTITIONS_AT_ONCE, partitions_with},
};
use crate::{
    index::RunEntry,
    lone_line::{LoneLine, shows_fine_clock},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Clock {
    /// Neither memory nor any file shows a finer one.
    Seconds,
    Fine,
}

/// What is known of the streams of a part's lone lines.
#[derive(Default)]
pub(crate) struct Clocks<'a> {
    pub fine: HashSet<u64>,
    /// The lines of other streams that have a copy from another request.
    with_copy: Vec<LoneLine<'a>>,
    /// Those that may have one in a file.
    late: Vec<LoneLine<'a>>,
}

impl RecentLines {
    pub fn clocks<'a>(&self, lines: Vec<LoneLine<'a>>) -> Clocks<'a> {
        let mut clocks = Clocks::default();
        for line in lines {
            let stream = self.streams.get(&line.stream);
            let mark = Mark::of(&line.entry);
            let mut alike = stream.into_iter().flat_map(|stream| mark.alike_in(&stream.lines));
            match stream.and_then(|stream| stream.clock) {
                Some(Clock::Fine) => _ = clocks.fine.insert(line.stream),
                Some(Clock::Seconds) => {}
                None if alike.any(|copy| copy.ordinal != mark.ordinal) => {
                    clocks.with_copy.push(line);
                }
                None if line.section.first < stream.map_or(self.floor, |stream| stream.floor) => {
                    clocks.late.push(line);
                }
                None => {}
            }
        }
        clocks
    }

    /// Keeps what files have shown, for as long as each stream is active.
    pub fn note_clocks(&mut self, clocks: &Clocks<'_>) {
        for line in &clocks.with_copy {
            let found =
                if clocks.fine.contains(&line.stream) { Clock::Fine } else { Clock::Seconds };
            if let Some(stream) = self.streams.get_mut(&line.stream) {
                stream.clock = stream.clock.max(Some(found));
            }
        }
    }
}

impl Clocks<'_> {
    pub fn need_files(&self) -> bool {
        !self.with_copy.is_empty() || !self.late.is_empty()
    }

    /// After an error, only what memory has shown is left.
    pub async fn ask_files(
        &mut self,
        memory: &Shares,
        files: &Files,
        list: &[FileMeta],
    ) -> Result<()> {
        let mut lines = std::mem::take(&mut self.with_copy);
        let late = std::mem::take(&mut self.late);
        let search = RunSearch { memory, files, list };
        let spanning = search.streams(
            &late,
            |line, file| file.time.contains(line.section.first),
            |line, run| run.time().contains(line.section.first),
        );
        let spanning = spanning.await?;
        lines.extend(late.into_iter().filter(|line| spanning.contains(&line.stream)));
        let fine =
            search.streams(&lines, |_, _| true, |_, run| shows_fine_clock(run.first, run.last));
        self.fine.extend(fine.await?);
        self.with_copy = lines;
        Ok(())
    }
}

/// Looks at the indexes of files, and at none of their blocks.
struct RunSearch<'a> {
    memory: &'a Shares,
    files: &'a Files,
    list: &'a [FileMeta],
}

impl RunSearch<'_> {
    /// The streams of those `lines` that have a wanted run in a wanted file.
    async fn streams(
        &self,
        lines: &[LoneLine<'_>],
        wants_file: fn(&LoneLine<'_>, &FileMeta) -> bool,
        wants_run: fn(&LoneLine<'_>, &RunEntry) -> bool,
    ) -> Result<HashSet<u64>> {
        let mut partitions = Vec::new();
        for file in self.list {
            let keys = lines.iter().filter(|line| wants_file(line, file));
            let of_file = partitions_with(file, keys.map(|line| line.section.key))?;
            partitions.extend(of_file.into_iter().map(|partition| (file, partition)));
        }
        let by_stream = lines.iter().into_group_map_by(|line| line.stream);
        let look = async |at: usize| -> Result<HashSet<u64>> {
            let (file, (partition, bytes)) = partitions[at];
            let _memory = self.memory.indexes.take(bytes).await;
            let Outline { streams, index } = &*Outline::read(self.files, file, partition).await?;
            let runs = (0..index.blocks.len()).flat_map(|block| index.runs_of(block));
            let found = runs.filter_map(|run| {
                let stream = streams[run.stream as usize];
                by_stream.get(&stream)?.iter().any(|line| wants_run(line, run)).then_some(stream)
            });
            Ok(found.collect())
        };
        let looks = Vec::from_iter((0..partitions.len()).map(look));
        stream::iter(looks).buffer_unordered(PARTITIONS_AT_ONCE).try_concat().await
    }
}
