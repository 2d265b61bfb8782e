//! Chooses the origins of a request's lines, which decide what they can be repeats of.
//!
//! A line with a position is known by its content, and one with an `Idempotency-Key` by its request.
//! Both are exact. For the others the same bytes can be a resend or new lines, and the clock decides.
//!
//! With a fine clock, identical lines in two requests are taken for a resend. With a coarse one
//! they are common, and no request shows which instants it shares with others: a slow line, a sorted
//! batch or a second sender can reach into any. So those lines are known by their request, which
//! only an unchanged resend shares.
//!
//! A request's bytes alone decide all this, and each stream's clock is judged by its own lines. One line
//! shows no clock, so its writer [settles that](crate::lone_line) by the stored ones.

use std::collections::BTreeMap;

use hashbrown::{HashMap, HashSet};
use itertools::Itertools;
use treering_core::Timestamp;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    batch::Row,
    entry::{has_position, identity_of, is_known_by_position, metadata_of},
    ordinal::{Origin, Place, Request, SECOND_NANOS},
};

const MILLISECOND_NANOS: i64 = 1_000_000;
/// The metadata that has the time at which an OTLP sender read a line.
pub const OBSERVED: &str = "observed_timestamp";
pub const OFFSET: &str = "offset";
/// The metadata in which agents put a line's place in its source.
pub const POSITIONS: [&str; 4] =
    ["log_file_record_number", "log_file_record_offset", "log_offset", "log_record_uid"];

/// Whether the line has something that a twin would not share.
pub(crate) fn has_no_twin(text: &[u8]) -> bool {
    has_position(text) || finely_observed(identity_of(text)).is_some()
}

/// When a line with a position was observed, if its clock is coarse. Another machine's line may then
/// differ in nothing else, just like a line that is read again.
pub(crate) fn reading_of(nanos: i64, text: &[u8]) -> Option<&[u8]> {
    (nanos % MILLISECOND_NANOS == 0 && has_position(text))
        .then(|| metadata_of(text, &[OBSERVED]))?
}

pub(crate) fn is_whole_second(time: Timestamp) -> bool {
    time.0 % SECOND_NANOS == 0
}

fn is_whole(row: &Row) -> bool {
    is_whole_second(row.time)
}

fn by_stream(rows: &[Row]) -> impl Iterator<Item = &[Row]> {
    rows.chunk_by(|a, b| a.stream == b.stream)
}

/// `rows` are by stream, and then in the order sent. `stream_hash` names a stream in any request.
pub(crate) fn set_origins(
    rows: &mut [Row],
    texts: &[u8],
    (key, has_positions, version_6_from): (Option<u64>, bool, Timestamp),
    stream_hash: impl Fn(u32) -> u64,
) {
    // Before version 6, other streams decided too: by their clocks, and by their observed times.
    let all_are_coarse = rows.iter().all(is_whole) && rows.iter().any(|r| r.time != rows[0].time);
    let shared_times: HashSet<_> = observed_times(rows, texts).duplicates().collect();
    let mut request = None;
    let mut ordinals = Vec::new();
    let mut start = 0;
    for stream in by_stream(rows) {
        let is_coarse =
            all_are_coarse && stream[0].time < version_6_from || has_coarse_clock(stream);
        let first_until = is_coarse.then(|| edges(stream.iter().filter(|row| is_whole(row))).0);
        let storm = Storm::of(stream, texts);
        // Many receivers give one time to all that they fetch at once.
        let observes_each_line = shared_times.is_empty()
            || observed_times(stream, texts).all(|time| !shared_times.contains(&time));
        let offsets = if has_positions { count_offsets(stream, texts) } else { 0 };
        for (at, row) in (start..).zip(stream) {
            let text = &texts[row.text.clone()];
            let is_whole = is_whole(row);
            let mut hashed = || *request.get_or_insert_with(|| hash(rows, texts, &stream_hash));
            let has_own_time = || {
                observes_each_line
                    && (row.time >= version_6_from || shared_times.is_empty())
                    && finely_observed(text).is_some()
            };
            let mut of = |place| Origin::of(hashed(), place);
            let origin = match first_until.filter(|_| is_whole) {
                _ if has_positions && has_position(text) => continue,
                _ if let Some(key) = key => Origin::keyed(hashed(), key),
                _ if offsets > 1 && offset(text).is_some() => continue,
                _ if is_whole && offsets == 1 && stream.len() == 1 && offset(text).is_some() => {
                    Origin::OBSERVED
                }
                _ if is_whole && has_own_time() => Origin::OBSERVED,
                Some(until) if row.time <= until => of(Place::First),
                Some(_) => of(Place::Later),
                None if is_whole && stream.len() == 1 => of(Place::Unsure),
                None if let Some(storm) = &storm
                    && storm.may_go_on(row.time, text) =>
                {
                    let name = storm.name(row.time);
                    name.map_or_else(|| of(Place::Unsure), |name| Origin::of(name, Place::Unsure))
                }
                None if is_whole => Origin::BY_CHANCE,
                None if row.gaps != 0 || has_positions => Origin::NONE,
                None => continue,
            };
            // The offset may be a page's, so the observed time must still tell twins apart.
            let origin = match (has_positions && key.is_none()).then(|| observed_apart(text)) {
                Some(Some(observed)) => {
                    let seed = if origin.is_placed() { origin.first_ordinal() } else { 0 };
                    let hash = xxh3_64_with_seed(observed, seed);
                    Origin::of(Request { lines: hash, order: hash }, Place::Unsure)
                }
                _ => origin,
            };
            let origin = if row.gaps == 0 { origin } else { origin.with_gaps(row.gaps) };
            ordinals.push((at, origin.first_ordinal()));
        }
        start += stream.len();
    }
    ordinals.into_iter().for_each(|(at, ordinal)| rows[at].ordinal |= ordinal);
}

/// Replaces format 2's origins of the lines that have a position or a key, by ones that have those
/// as aliases.
pub(crate) fn set_exact_origins(
    rows: &mut [Row],
    texts: &[u8],
    key: Option<u64>,
    stream_hash: impl Fn(u32) -> u64,
) {
    let keyed = key.map(|key| (hash(rows, texts, stream_hash), key));
    for stream in rows.chunk_by_mut(|a, b| a.stream == b.stream) {
        let is_coarse = stream.iter().all(is_whole) || has_coarse_clock(stream);
        for row in stream {
            if is_known_by_position(&texts[row.text.clone()]) {
                row.ordinal = Origin::NONE.first_ordinal();
            } else if let Some((request, key)) = keyed {
                let key = key ^ u64::from(row.gaps);
                let is_coarse = is_coarse && is_whole(row);
                row.ordinal = Origin::keyed_early(request, key, is_coarse).first_ordinal();
            }
        }
    }
}

/// Sums, since senders list streams in any order.
fn hash(rows: &[Row], texts: &[u8], stream_hash: impl Fn(u32) -> u64) -> Request {
    let mut request = Request::default();
    for stream in by_stream(rows) {
        let seed = stream_hash(stream[0].stream);
        let mut chain = 0;
        for row in stream {
            let row_hash = row.hash(texts, seed ^ row.time.0 as u64);
            request.lines = request.lines.wrapping_add(row_hash);
            chain = xxh3_64_with_seed(&row_hash.to_le_bytes(), chain);
        }
        request.order = request.order.wrapping_add(chain);
    }
    request
}

/// Of the lines at whole seconds.
fn observed_times(rows: &[Row], texts: &[u8]) -> impl Iterator<Item = i64> {
    let whole = rows.iter().filter(|row| is_whole(row));
    whole.filter_map(|row| finely_observed(&texts[row.text.clone()]))
}

/// How many offsets a stream's lines have, or zero if two different lines share one: an `offset` may
/// as well be that of a page of results.
fn count_offsets(rows: &[Row], texts: &[u8]) -> usize {
    let mut lines = HashMap::new();
    for row in rows {
        let line = (row.time, identity_of(&texts[row.text.clone()]));
        if offset(line.1).is_some_and(|offset| *lines.entry(offset).or_insert(line) != line) {
            return 0;
        }
    }
    lines.len()
}

/// The observed time of a line whose identity leaves it out.
pub(crate) fn observed_apart(text: &[u8]) -> Option<&[u8]> {
    metadata_of(&text[identity_of(text).len()..], &[OBSERVED])
}

fn number(text: &[u8], name: &str) -> Option<i64> {
    str::from_utf8(metadata_of(text, &[name])?).ok()?.parse().ok()
}

fn offset(text: &[u8]) -> Option<i64> {
    number(text, OFFSET)
}

/// The time in the line's metadata, if it is finer than a millisecond.
fn finely_observed(text: &[u8]) -> Option<i64> {
    // A time in seconds or milliseconds is another sender's field of that name.
    number(text, OBSERVED)
        .filter(|&nanos| nanos > SECOND_NANOS.pow(2) && nanos % MILLISECOND_NANOS != 0)
}

/// Whether a stream's lines at whole seconds are there for their clock, and not by chance.
fn has_coarse_clock(rows: &[Row]) -> bool {
    let whole = rows.iter().filter(|row| is_whole(row)).count();
    if whole < 2 || whole == rows.len() {
        return whole >= 2;
    }
    // A stream may mix both clocks, as when only some of its lines have a time to parse.
    let [seconds, finer_instants] = [true, false].map(|wanted| {
        let alike = rows.iter().filter(|row| is_whole(row) == wanted);
        alike.map(|row| row.time).collect::<HashSet<_>>().len()
    });
    // One dense second may be a fine clock's burst, such as a stack trace.
    seconds >= 2 && whole * finer_instants > 2 * (rows.len() - whole) * seconds
}

/// The first and the last time sent, each moved inwards by as much as the rows step back in time.
fn edges<'a>(rows: impl Iterator<Item = &'a Row>) -> (Timestamp, Timestamp) {
    let mut first = None;
    let mut latest = i64::MIN;
    let mut disorder = 0;
    for row in rows {
        first.get_or_insert(row.time);
        latest = latest.max(row.time.0);
        disorder = disorder.max(latest.saturating_sub(row.time.0));
    }
    (first.unwrap_or(Timestamp::MIN).plus_nanos(disorder), Timestamp(latest).plus_nanos(-disorder))
}

/// A stream that repeats a text faster than its clock of milliseconds ticks, and goes on doing so.
struct Storm<'a> {
    edges: (Timestamp, Timestamp),
    /// A hash of each one's lines.
    instants: BTreeMap<Timestamp, u64>,
    texts: HashMap<&'a [u8], Sightings>,
}

struct Sightings {
    last: Timestamp,
    at_once: bool,
    apart: bool,
}

impl<'a> Storm<'a> {
    fn of(rows: &[Row], all_texts: &'a [u8]) -> Option<Self> {
        if rows.iter().any(|row| row.time.0 % MILLISECOND_NANOS != 0)
            || rows.iter().all(is_whole)
            || rows.is_sorted_by(|a, b| a.time < b.time)
        {
            return None;
        }
        let mut texts = HashMap::new();
        for row in rows {
            let again = |seen: &mut Sightings| {
                let is_tied = std::mem::replace(&mut seen.last, row.time) == row.time;
                seen.at_once |= is_tied;
                seen.apart |= !is_tied;
            };
            let first = Sightings { last: row.time, at_once: false, apart: false };
            texts
                .entry(identity_of(&all_texts[row.text.clone()]))
                .and_modify(again)
                .or_insert(first);
        }
        let is_storm = texts.values().any(|seen| seen.at_once && seen.apart);
        let edges = is_storm.then(|| edges(rows.iter()))?;
        let mut instants = BTreeMap::new();
        for row in rows {
            let chain = instants.entry(row.time).or_insert(row.time.0 as u64);
            *chain = row.hash(all_texts, *chain);
        }
        Some(Self { edges, instants, texts })
    }

    /// Whether the request before or after may well have this line too.
    fn may_go_on(&self, time: Timestamp, text: &[u8]) -> bool {
        let recurs = |seen: &Sightings| seen.at_once || seen.apart;
        (time <= self.edges.0 || time >= self.edges.1)
            && self.texts.get(identity_of(text)).is_some_and(recurs)
    }

    /// Names an instant of an edge by its lines and the next instant inwards. A resend with more or
    /// fewer lines shares those, and the request beyond the edge cannot, unless the edges meet.
    fn name(&self, time: Timestamp) -> Option<Request> {
        let inwards = match time <= self.edges.0 {
            _ if self.edges.0 >= self.edges.1 => None,
            true => self.instants.range(time..).nth(1),
            false => self.instants.range(..time).next_back(),
        };
        let order = xxh3_64_with_seed(&inwards?.0.0.to_le_bytes(), self.instants[&time]);
        Some(Request { lines: order, order })
    }
}
