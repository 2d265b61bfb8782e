//! Size-tiered compaction planning, shared by the signals.
//!
//! A run is the files that one flush or compaction made: they share a sequence. Only runs that
//! are neighbours in sequence are merged, so "the older file wins" holds across compactions.

use crate::Phase;
use treering_core::FileMeta;

/// In a closed database, a run this many times larger than all newer ones is left alone, so that
/// a trickle of late records does not rewrite it again and again.
const DWARFS: u64 = 8;
/// A run this small is cheaper to rewrite than to read with a request of its own.
const TINY_RUN_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Tiers {
    /// How many runs of one level make a run of the next.
    pub fan_in: usize,
    /// No job reads more than this, unless it rewrites a single flush.
    pub max_job_bytes: u64,
}

struct Run<'a> {
    files: &'a [&'a FileMeta],
    level: u8,
    bytes: u64,
}

impl Tiers {
    /// The groups of `files` to merge, each in sequence order, freshest first.
    pub fn plan<'a>(
        &self,
        files: impl IntoIterator<Item = &'a FileMeta>,
        phase: Phase,
    ) -> Vec<Vec<FileMeta>> {
        let mut files: Vec<_> = files.into_iter().collect();
        files.sort_by_key(|file| file.sequence);
        let runs: Vec<_> = files
            .chunk_by(|a, b| a.sequence == b.sequence)
            .map(|files| Run {
                files,
                level: files[0].level,
                bytes: files.iter().map(|file| file.size).sum(),
            })
            .collect();

        let mut groups = Vec::new();
        let mut rest = runs.as_slice();
        while !rest.is_empty() {
            let merged = self.group_at(rest, phase);
            let (group, after) = rest.split_at(merged.unwrap_or(1));
            if merged.is_some() {
                groups.push(group.iter().flat_map(|run| run.files).copied().cloned().collect());
            }
            rest = after;
        }
        groups.reverse();
        groups
    }

    /// Whether the run that these files make is too large to be merged with any of its level. Two or more
    /// like runs that fill a job are always that large.
    pub fn make_final_run(&self, inputs: &[FileMeta]) -> bool {
        inputs.iter().map(|file| file.size).sum::<u64>() > self.max_job_bytes / 3 * 2
    }

    /// How many runs to merge, starting with the first.
    fn group_at(&self, runs: &[Run<'_>], phase: Phase) -> Option<usize> {
        let first = &runs[0];
        let mut count = 1;
        let mut bytes = first.bytes;
        let mut full = false;
        for run in &runs[1..] {
            if phase == Phase::Live && (run.level != first.level || count == self.fan_in) {
                // A newer run of a higher level means that no more will join this group.
                full = run.level > first.level;
                break;
            }
            if bytes + run.bytes > self.max_job_bytes {
                full = true;
                break;
            }
            count += 1;
            bytes += run.bytes;
        }
        let worthwhile = count > 1 || first.level == 0;
        let due = match phase {
            Phase::Live => count == self.fan_in || full,
            Phase::Closed => {
                first.level == 0
                    || first.bytes <= TINY_RUN_BYTES.max(DWARFS * (bytes - first.bytes))
            }
        };
        (due && worthwhile).then_some(count)
    }
}

/// The level and sequence that every output of merging `inputs` must carry.
pub fn successor(inputs: &[FileMeta]) -> FileMeta {
    FileMeta {
        level: inputs.iter().map(|file| file.level.saturating_add(1)).max().unwrap_or(1),
        sequence: inputs.iter().map(|file| file.sequence).min().unwrap_or(0),
        ..FileMeta::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIERS: Tiers = Tiers { fan_in: 8, max_job_bytes: 1 << 30 };

    /// Runs the plan until none is left, and returns the bytes written.
    fn settle(files: &mut Vec<FileMeta>, phase: Phase) -> u64 {
        let mut written = 0;
        while let Some(inputs) = TIERS.plan(files.iter(), phase).pop() {
            let size = inputs.iter().map(|file| file.size).sum();
            files.retain(|file| !inputs.contains(file));
            files.push(FileMeta { size, ..successor(&inputs) });
            written += size;
        }
        written
    }

    fn flush(sequence: u64, size: u64) -> FileMeta {
        FileMeta { sequence, size, ..FileMeta::default() }
    }

    #[test]
    fn a_live_database_keeps_few_files_at_a_logarithmic_cost() {
        let mut files = Vec::new();
        let mut written = 0;
        for sequence in 0..600 {
            files.push(flush(sequence, 1 << 20));
            written += settle(&mut files, Phase::Live);
            assert!(files.len() <= 21);
        }
        assert!(written <= 3 * (600 << 20));
    }

    /// The share of the bytes that end in final runs, none of which may have been merged again.
    fn final_share(least_flush_mib: u64) -> f64 {
        let mut files = Vec::new();
        let mut final_runs = Vec::new();
        for sequence in 0..2000 {
            files.push(flush(sequence, (least_flush_mib + sequence % 7) << 20));
            while let Some(inputs) = TIERS.plan(files.iter(), Phase::Live).pop() {
                let size = inputs.iter().map(|file| file.size).sum();
                let merged = FileMeta { size, ..successor(&inputs) };
                files.retain(|file| !inputs.contains(file));
                final_runs.extend(TIERS.make_final_run(&inputs).then(|| merged.clone()));
                files.push(merged);
            }
        }
        let bytes = |files: &[FileMeta]| files.iter().map(|file| file.size).sum::<u64>();
        assert!(final_runs.iter().all(|run| files.contains(run)));
        bytes(&final_runs) as f64 / bytes(&files) as f64
    }

    #[test]
    fn no_final_run_is_merged_again_and_most_bytes_end_in_one() {
        // Runs of just over half a job are neither merged nor known to be final.
        let shares = Vec::from_iter((1..=30).map(final_share));
        assert!(shares.iter().sum::<f64>() / 30.0 > 0.8, "{shares:.2?}");
    }

    #[test]
    fn a_closed_database_ends_in_one_run_that_a_late_trickle_leaves_alone() {
        let mut files: Vec<_> = (0..5).map(|sequence| flush(sequence, 100 << 20)).collect();
        settle(&mut files, Phase::Closed);
        assert_eq!(files.len(), 1);
        files.push(flush(9, 1000));
        assert_eq!(settle(&mut files, Phase::Closed), 1000);
    }
}
