//! The windows in which a reader looks at floats, which tell it what it can leave undecoded.

use crate::{
    codec::{
        hours::Period,
        summary::{Fidelity, Skipped},
    },
    samples::Millis,
};

/// Windows `(end - width, end]` at evenly spaced ends. Floats outside all of them may be left out.
#[derive(Clone, Copy, Debug)]
pub struct Windows {
    pub first_end_ms: i64,
    /// Zero if all are the same.
    pub step_ms: i64,
    pub count: usize,
    pub width_ms: i64,
    /// If set, a block that no window's edge cuts may be read from its summary.
    pub fidelity: Option<Fidelity>,
    /// Whether the reader adds up what a summary leaves out.
    pub needs_sums: bool,
    /// How far before and after each window floats are wanted too, for the choice among replicas.
    pub margins_ms: (i64, i64),
}

impl Windows {
    pub(super) fn touch(&self, time: Millis) -> bool {
        let (before_ms, after_ms) = self.margins_ms;
        let until = i128::from(time.last) + i128::from(self.width_ms) + i128::from(before_ms);
        self.any_ends(i128::from(time.first) - i128::from(after_ms), until)
    }

    /// Whether some window has a part of `time`, but not all of it.
    pub(super) fn cut(&self, time: Millis) -> bool {
        let first = i128::from(time.first);
        let last = i128::from(time.last);
        [0, self.width_ms.into()].iter().any(|shift| self.any_ends(first + shift, last + shift))
    }

    /// Whether a summary may stand for these of its samples.
    #[inline]
    pub(super) fn accept(&self, skipped: &Skipped) -> bool {
        Some(skipped.fidelity) >= self.fidelity && (!self.needs_sums || skipped.has_sum())
    }

    /// Whether a summary of this period has every edge.
    pub(super) fn have_edges_of(&self, period: Period) -> bool {
        let edges = [self.first_end_ms, self.first_end_ms.saturating_sub(self.width_ms)];
        (self.count == 1 || self.step_ms % period.millis() == 0)
            && edges.into_iter().all(|edge| period.next_edge(edge) == edge)
    }

    /// Whether a window ends at or after `from`, and before `until`.
    fn any_ends(&self, from: i128, until: i128) -> bool {
        let first = i128::from(self.first_end_ms);
        let step = i128::from(self.step_ms.max(1));
        let count = if self.step_ms > 0 { self.count } else { self.count.min(1) };
        let number = ((from - first).max(0) + step - 1) / step;
        number < count as i128 && first + number * step < until
    }
}

/// Times for which summaries did not do. Blocks that touch them are decoded.
#[derive(Default)]
pub(super) struct Doubts(Vec<Millis>);

impl Doubts {
    pub fn add(&mut self, times: impl IntoIterator<Item = Millis>) {
        self.0.extend(times);
        self.0.sort_by_key(|time| time.first);
        self.0.dedup_by(|next, earlier| {
            let is_joined = next.first <= earlier.last.saturating_add(1);
            if is_joined {
                earlier.last = earlier.last.max(next.last);
            }
            is_joined
        });
    }

    pub fn touch(&self, time: Millis) -> bool {
        let next = self.0.partition_point(|doubt| doubt.last < time.first);
        self.0.get(next).is_some_and(|doubt| doubt.first <= time.last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_touched_and_cut_as_each_window_says() {
        for (step_ms, width_ms) in [(0, 5), (3, 1), (3, 3), (3, 11), (9, 4)] {
            let windows = Windows {
                first_end_ms: 7,
                step_ms,
                count: 3,
                width_ms,
                fidelity: None,
                needs_sums: false,
                margins_ms: (0, 0),
            };
            for (first, last) in
                (-8..30).flat_map(|first| (first..30).map(move |last| (first, last)))
            {
                let held = [7, 7 + step_ms, 7 + 2 * step_ms].map(|end| {
                    (first..=last).filter(|&ms| end - width_ms < ms && ms <= end).count()
                });
                let time = Millis { first, last };
                let all = (last - first + 1) as usize;
                assert_eq!(windows.touch(time), held != [0; 3]);
                assert_eq!(windows.cut(time), held.iter().any(|&count| 0 < count && count < all));
            }
        }
    }
}
