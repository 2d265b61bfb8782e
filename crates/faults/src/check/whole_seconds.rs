//! The one case in which `docs/writing.md` lets a resent line count again: it is at a whole second, and was sent in
//! different requests that did not show its stream's clock to be finer.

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
    let (seconds, whole) = tally(true);
    let (instants, finer) = tally(false);
    finer == 0 && whole >= 2 || seconds >= 2 && whole * instants > 2 * finer * seconds
}

/// The different requests that a line came in, apart from those that showed its clock to be fine.
#[derive(Default)]
struct Guises {
    coarse: BTreeSet<Vec<Record>>,
    /// Requests where the line was its stream's only one. A copy beside finer times repeats any of them.
    alone: BTreeSet<Vec<Record>>,
    has_fine: bool,
}

/// For each line at a whole second, how many times it may count.
pub fn allowances<'a>(requests: impl Iterator<Item = &'a [Record]>) -> BTreeMap<u64, u64> {
    let mut all = BTreeMap::<u64, Guises>::new();
    for request in requests {
        // Streams have no order, and each one's lines do.
        let mut request = request.to_vec();
        request.sort_by_key(|record| record.stream);
        for record in request.iter().filter(|record| is_whole(record)) {
            let guises = all.entry(record.id).or_default();
            if shows_whole_seconds(&request, record.stream) {
                guises.coarse.insert(request.clone());
            } else if request.iter().filter(|other| other.stream == record.stream).count() == 1 {
                guises.alone.insert(request.clone());
            } else {
                guises.has_fine = true;
            }
        }
    }
    let times =
        |guises: Guises| guises.coarse.len() + guises.alone.len().max(guises.has_fine.into());
    all.into_iter().map(|(id, guises)| (id, times(guises) as u64)).collect()
}
