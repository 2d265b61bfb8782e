//! Ordinals, which tell identical lines of one instant apart while a resend collapses onto them.
//!
//! With a fine clock, identical lines in two requests are taken for a resend, so an ordinal counts
//! from zero in each request. With a clock of whole seconds they are common, and a request may go
//! on with the second in which an earlier one stopped. Those lines count from a hash of their
//! request, which only an unchanged resend shares.

use hashbrown::HashMap;
use treering_core::Timestamp;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::batch::Row;

pub(crate) const SECOND_NANOS: i64 = 1_000_000_000;
/// An ordinal's bits above these are its origin, and are stored apart.
pub(crate) const COUNT_BITS: u32 = 24;
/// The origin of a whole second that begins inside its request.
const BEGUN_HERE: u64 = 1 << COUNT_BITS;
/// Set in every origin that is a hash.
const HASHED: u64 = 1 << 62;

fn is_whole(row: &Row) -> bool {
    row.time.0 % SECOND_NANOS == 0
}

/// Gives the lines of clocks of whole seconds their origins. `rows` are by stream, and then in the
/// order sent. `stream_hash` names a stream in any request.
pub(crate) fn set_origins(rows: &mut [Row], texts: &[u8], stream_hash: impl Fn(u32) -> u64) {
    if !rows.iter().any(is_whole) {
        return;
    }
    // One line alone says nothing of its clock, but a request of several whole seconds does.
    let all_are_coarse = rows.iter().all(is_whole) && rows.iter().any(|r| r.time != rows[0].time);
    let mut request = None;
    let hash = |row: &Row| {
        xxh3_64_with_seed(&texts[row.text.clone()], stream_hash(row.stream) ^ row.time.0 as u64)
    };
    let mut start = 0;
    while let Some(stream) = rows[start..].chunk_by(|a, b| a.stream == b.stream).next() {
        let own = start..start + stream.len();
        start = own.end;
        if !all_are_coarse && !has_coarse_clock(stream) {
            continue;
        }
        let shared_until = shared_until(stream);
        // A sum, since senders list streams in any order.
        let request = *request.get_or_insert_with(|| {
            let sum = rows.iter().map(hash).fold(0, u64::wrapping_add);
            HASHED | sum >> (COUNT_BITS + 2) << COUNT_BITS
        });
        for row in rows[own].iter_mut().filter(|row| is_whole(row)) {
            row.ordinal = if row.time <= shared_until { request } else { BEGUN_HERE };
        }
    }
}

/// Whether a stream's lines at whole seconds are there for their clock, and not by chance.
fn has_coarse_clock(rows: &[Row]) -> bool {
    let whole = rows.iter().filter(|row| is_whole(row)).count();
    if whole < 2 || whole == rows.len() {
        return whole >= 2;
    }
    // A stream may mix both clocks, as when only some of its lines have a time to parse.
    let [seconds, finer_instants] = [true, false].map(|wanted| {
        let own = rows.iter().filter(|row| is_whole(row) == wanted);
        own.map(|row| row.time).collect::<hashbrown::HashSet<_>>().len()
    });
    // One dense second may be a fine clock's burst, such as a stack trace.
    seconds >= 2 && whole * finer_instants > 2 * (rows.len() - whole) * seconds
}

/// The latest second that an earlier request may have begun: the first one sent, or as much later
/// as the stream steps back in time.
fn shared_until(rows: &[Row]) -> Timestamp {
    let times = || rows.iter().filter(|row| is_whole(row)).map(|row| row.time.0);
    let (mut latest, mut disorder) = (i64::MIN, 0);
    for time in times() {
        latest = latest.max(time);
        disorder = disorder.max(latest.saturating_sub(time));
    }
    Timestamp(times().next().unwrap_or(i64::MIN)).plus_nanos(disorder)
}

/// Adds to each ordinal how many identical entries came before. `rows` are by stream and time.
pub(crate) fn count_identical(rows: &mut [Row], texts: &[u8]) {
    let mut counts = HashMap::new();
    let instants = rows.chunk_by_mut(|a, b| (a.stream, a.time) == (b.stream, b.time));
    for row in instants.filter(|rows| rows.len() > 1).flatten() {
        let count = counts.entry((row.stream, row.time, &texts[row.text.clone()])).or_insert(0);
        row.ordinal += std::mem::replace(count, *count + 1);
    }
}
