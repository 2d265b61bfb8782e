//! Refuses the claims of OTLP deltas at times from which samples have been deleted.
//!
//! A claim says which delta has a millisecond, and may lie in another file or database than that
//! delta's value. Once it is gone, a resend could be given a second millisecond, and count twice.

use foldhash::HashSet;
use treering_core::{Reason, Refusals, Timestamp, internal};
use treering_engine::Log;

use crate::part::ParsedPart;

/// Call this once the part is judged, so that no deletion can fall between the two. A claim
/// that was stored all the same does no harm, since every later one of its time is refused too.
/// An import relies on that: it has seen that no sample lacks its claim, and goes on once it reads its own.
pub fn refuse_unverifiable(part: &ParsedPart<'_>, log: &dyn Log, refusals: &mut Refusals) {
    if part.tenant.split_once('/').is_none_or(|(_, suffix)| suffix != internal::DELTAS) {
        return;
    }
    let lost = log.lost_samples();
    let is_lost = |row: u32| lost.contains(Timestamp::from_millis(part.rows[row as usize].time_ms));
    // A conflict would move the delta, perhaps out of the lost times.
    refusals.withdraw(Reason::Conflict, is_lost);
    let refused = HashSet::from_iter(refusals.rows.clone());
    for (row, sample) in (0..).zip(&part.rows) {
        if is_lost(row) && !refused.contains(&row) {
            refusals.add_row(Reason::TooOld, row, || {
                format!(
                    "a delta at {} ms cannot be told from a resend, since the retention or \
                     `treering accept-loss` has deleted samples from before {} ms. Later deltas \
                     are accepted",
                    sample.time_ms,
                    lost.end.millis()
                )
            });
        }
    }
}
