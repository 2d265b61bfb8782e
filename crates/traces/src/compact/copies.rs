//! Finds the minutes in which a new segment may share a span with another, or hold one twice.
//!
//! Neighbours always overlap in time, since a span is sent when it ends. Without this proof their
//! counts could never be added. Only span ids are compared, and no tree is decoded.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use itertools::Itertools;
use treering_columns::{cursor::take_bytes, decode_bytes};
use treering_core::{Extent, FileMeta, Result, TimeRange, Workspace};
use treering_files::Files;

use crate::{
    minutes::{Minutes, SeenMinutes},
    rows::Header,
    segment::directory::Directory,
    summary::{Summary, is_loss},
    values::take_integers,
};

const MAX_SUSPECTS: usize = 1 << 20;
/// Of neighbours, a compaction fetches this much and twice its own size.
const FREE_BYTES: usize = 128 << 20;
const FETCH_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Copies {
    /// The minutes in which a neighbour has spans.
    theirs: Minutes,
    /// A minute of a busy range has half of [`MAX_SUSPECTS`], and neighbours share only seconds.
    their_times: Vec<TimeRange>,
    /// The ids of the new spans of those minutes, each with its minute, and their times by service.
    suspects: HashMap<u64, i32>,
    times: HashMap<u32, TimeRange>,
    ours: SeenMinutes,
    shared: SeenMinutes,
    workspace: Workspace,
}

impl Copies {
    pub fn new(neighbours: &[FileMeta], workspace: Workspace) -> Self {
        let each = neighbours.iter().filter_map(|file| Summary::decode(file).ok()?.counts.minutes);
        let their_times = neighbours.iter().map(|file| file.time).collect();
        Self { theirs: each.collect(), their_times, workspace, ..Self::default() }
    }

    /// Notes a span that is written. `has_twin` says that the inputs have its id more than once.
    #[inline]
    pub fn add(&mut self, service: u32, header: &Header, has_twin: bool) {
        let minute = header.start.minute();
        self.ours.add(minute);
        let is_near = self.their_times.iter().any(|time| time.contains(header.start))
            && self.theirs.contains(minute);
        if !has_twin && !is_near {
            return;
        }
        let is_full = self.suspects.len() >= MAX_SUSPECTS;
        match self.suspects.entry(header.span_id) {
            Entry::Vacant(new) if !is_full => _ = new.insert(minute as i32),
            _ => return self.shared.add(minute),
        }
        let time = self.times.entry(service).or_insert(TimeRange::EMPTY);
        *time = time.hull(TimeRange::inclusive(header.start, header.start));
    }

    /// Returns the segment's minutes, those that may have copies, and the tags of the neighbours that were checked.
    pub async fn check(
        mut self,
        files: &Files,
        neighbours: &[FileMeta],
        own_bytes: usize,
    ) -> Result<(Minutes, Minutes, Vec<u64>)> {
        let minutes_here = std::mem::take(&mut self.ours).finish().coarsened();
        let mut room = FREE_BYTES + 2 * own_bytes;
        let mut checked = Vec::new();
        for file in neighbours {
            let counts = Summary::of(files, file)?.counts;
            if counts.minutes.is_some_and(|theirs| !theirs.intersect(&minutes_here).is_empty()) {
                match self.compare(files, file, &mut room).await {
                    // It has just been compacted, or is for a query to fail on.
                    Err(error) if is_loss(&error) => {}
                    is_compared => checked.extend(is_compared?.then_some(counts.tag)),
                }
            }
        }
        Ok((minutes_here, self.shared.finish().coarsened(), checked))
    }

    async fn compare(&mut self, files: &Files, file: &FileMeta, room: &mut usize) -> Result<bool> {
        let mut fronts = Vec::new();
        for section in &Directory::read(files, file).await?.sections {
            let wanted = section.services.iter().filter(|entry| {
                let theirs = section.blocks[entry.block as usize].time_until(entry.last);
                self.times.get(&entry.service).is_some_and(|time| time.overlaps(theirs))
            });
            let blocks = wanted.map(|entry| entry.block as usize).sorted_unstable().dedup();
            fronts.extend(blocks.map(|at| (section.blocks[at].front, section.blocks[at].spans)));
        }
        let size = |front: &(Extent, u32)| front.0.length as usize;
        let Some(left) = room.checked_sub(fronts.iter().map(size).sum()) else { return Ok(false) };
        let mut bytes = 0;
        *room = left;
        let fills = |front: &(Extent, u32)| {
            bytes += size(front);
            bytes >= self.workspace.scaled(FETCH_BYTES) && std::mem::take(&mut bytes) > 0
        };
        for fronts in fronts.split_inclusive(fills) {
            let stored =
                files.blocks(file, &fronts.iter().map(|front| front.0).collect_vec()).await?;
            for (front, &(_, spans)) in stored.iter().zip(fronts) {
                let trees = &mut take_bytes(&mut &front[..])?;
                let ids = take_integers(trees).and_then(|_traces| decode_bytes(trees))?;
                let ids = ids.as_chunks().0.iter().take(spans as usize);
                for &minute in ids.filter_map(|&id| self.suspects.get(&u64::from_be_bytes(id))) {
                    self.shared.add(minute.into());
                }
                tokio::task::yield_now().await;
            }
        }
        Ok(true)
    }
}
