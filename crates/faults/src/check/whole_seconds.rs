//! The one case in which `docs/writing.md` lets a resent line count again: a request showed that its stream's clock has
//! whole seconds, and the line was also sent in a request with other records.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{Record, Signal};

fn is_whole(record: &Record) -> bool {
    record.time_ms % 1000 == 0
}

fn shows_whole_seconds(request: &[Record], stream: u32) -> bool {
    let mut lines = BTreeMap::<i64, u64>::new();
    for record in request.iter().filter(|record| record.stream == stream) {
        *lines.entry(record.time_ms).or_default() += Signal::Logs.copies(record.id);
    }
    let tally = |whole| {
        let instants = lines.iter().filter(|(time_ms, _)| (*time_ms % 1000 == 0) == whole);
        instants.fold((0, 0), |(instants, sum), (_, lines)| (instants + 1, sum + lines))
    };
    let ((seconds, whole), (instants, finer)) = (tally(true), tally(false));
    let spans_seconds = request.iter().any(|record| record.time_ms != request[0].time_ms);
    finer == 0 && whole >= 2
        || seconds >= 2 && whole * instants > 2 * finer * seconds
        || spans_seconds && request.iter().all(is_whole)
}

/// For each line at a whole second, how many times it may count. Each request comes with whether its node knows the rule.
pub fn allowances<'a>(requests: impl Iterator<Item = (&'a [Record], bool)>) -> BTreeMap<u64, u64> {
    let mut guises = BTreeMap::<u64, BTreeSet<_>>::new();
    for (request, knows_rule) in requests {
        for record in request.iter().filter(|record| is_whole(record)) {
            let company = (knows_rule && shows_whole_seconds(request, record.stream))
                .then(|| request.iter().collect::<BTreeSet<_>>());
            guises.entry(record.id).or_default().insert(company);
        }
    }
    guises.into_iter().map(|(id, guises)| (id, guises.len() as u64)).collect()
}
