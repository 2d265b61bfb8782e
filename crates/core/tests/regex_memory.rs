//! What regular expressions take of the heap, beside their compiled form.

use peak_alloc::PeakAlloc;
use rand::prelude::*;
use treering_core::{MatchOp, Matcher};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// One test, since the heap is counted for the whole process.
#[test]
fn patterns_take_little_memory_to_search_with_or_to_refuse() {
    let peak_mib = |work: &dyn Fn()| {
        let before = HEAP.current_usage();
        HEAP.reset_peak_usage();
        work();
        (HEAP.peak_usage() - before) >> 20
    };
    let matcher = |pattern: String| Matcher::new("a", MatchOp::Regex, pattern);
    let mut random = StdRng::seed_from_u64(1);
    let value: String = (0..20_000).map(|_| if random.random() { 'a' } else { 'b' }).collect();
    let searching = peak_mib(&|| {
        // Nearly each byte of the value takes these to a new state.
        let all = (0..60).map(|n| matcher(format!(".*a{}(x{n}|y)?", ".".repeat(18))).unwrap());
        let all: Vec<_> = all.collect();
        let expected = value.as_bytes()[value.len() - 19] == b'a';
        assert!(all.iter().all(|matcher| matcher.matches(&value) == expected));
    });
    let refusing = peak_mib(&|| assert!(matcher(r"\pL".repeat(40_000)).is_err()));
    assert!(searching < 32 && refusing < 32, "{searching} MiB and {refusing} MiB");
}
