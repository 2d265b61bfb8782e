//! The times at which an hourly summary lets a window begin or end.
//!
//! A long graph has steps of whole hours. Its windows are 5 minutes wide, or a step, or a step and a
//! scrape interval as with Grafana's `$__rate_interval`. So each edge lies 5 minutes before an hour, or
//! in the minute up to it.

const MINUTE_MS: i64 = 60_000;
pub const HOUR_MS: i64 = 60 * MINUTE_MS;
const USUAL_WIDTH_MS: i64 = 5 * MINUTE_MS;

/// The first edge at or after a time.
#[inline]
pub fn next_edge(time_ms: i64) -> i64 {
    let left_ms = time_ms.wrapping_neg().rem_euclid(HOUR_MS);
    let before_ms = if left_ms >= USUAL_WIDTH_MS { USUAL_WIDTH_MS } else { left_ms.min(MINUTE_MS) };
    time_ms.saturating_add(left_ms - before_ms)
}
