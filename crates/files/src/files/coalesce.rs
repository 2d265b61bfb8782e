//! Decides which blocks of a file are read in one request.

use std::ops::Range;

use treering_core::Extent;

/// A GET costs about as much as this many bytes, so no wider gap between blocks is read...
const MAX_GAP_BYTES: u64 = 256 << 10;
/// The bytes of narrower gaps that a read may fetch, besides as many as it wants.
const FREE_GAP_BYTES: u64 = 64 << 10;
/// A read fetches more of the gaps sooner than make more requests than this.
const FEW_REQUESTS: usize = 24;
const MAX_REQUEST_BYTES: u64 = 16 << 20;

/// Groups the extents at `indexes`, which are in file order, into requests. Given the file's size,
/// it widens each to what costs no more than another request would.
pub fn coalesce(
    extents: &[Extent],
    indexes: Vec<usize>,
    widen_within: Option<u64>,
) -> Vec<(Range<u64>, Vec<usize>)> {
    let widest = widest_gap(extents, &indexes);
    let mut requests: Vec<(Range<u64>, Vec<usize>)> = Vec::new();
    for index in indexes {
        let mut next = extents[index].range();
        if let Some(size) = widen_within {
            next = next.start - next.start % MAX_GAP_BYTES
                ..next.end.next_multiple_of(MAX_GAP_BYTES).min(size);
        }
        match requests.last_mut() {
            Some((range, members))
                if next.start <= range.end + widest
                    && next.end - range.start <= MAX_REQUEST_BYTES =>
            {
                range.end = range.end.max(next.end);
                members.push(index);
            }
            _ => requests.push((next, vec![index])),
        }
    }
    requests
}

/// The widest gap that is worth reading through, the narrowest being taken first.
fn widest_gap(extents: &[Extent], indexes: &[usize]) -> u64 {
    let gap =
        |&[a, b]: &[usize; 2]| extents[b].range().start.saturating_sub(extents[a].range().end);
    let mut gaps: Vec<_> = indexes.array_windows().map(gap).collect();
    gaps.sort_unstable();
    let wanted: u64 = indexes.iter().map(|&index| u64::from(extents[index].length)).sum();
    let mut spent = 0;
    let mut requests = indexes.len() + 1;
    let taken = gaps.into_iter().take_while(|&gap| {
        spent += gap;
        requests -= 1;
        gap <= MAX_GAP_BYTES && (spent <= FREE_GAP_BYTES + wanted || requests > FEW_REQUESTS)
    });
    taken.last().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn requests(blocks: u32, gap: impl Fn(u32) -> u32) -> usize {
        let mut offset = 0;
        let next = |block| {
            offset += 1000 + gap(block);
            Extent { offset, length: 1000 }
        };
        coalesce(&Vec::from_iter((0..blocks).map(next)), (0..blocks as usize).collect(), None).len()
    }

    #[test]
    fn gaps_are_read_while_they_are_small_or_requests_are_many() {
        assert_eq!(requests(100, |_| 900), 1);
        assert_eq!(requests(10, |block| 100_000 + block), 10);
        assert_eq!(requests(100, |block| 100_000 + block), FEW_REQUESTS);
        assert_eq!(requests(100, |_| 300_000), 100);
    }
}
