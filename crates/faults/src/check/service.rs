//! How nodes behave apart from their answers: status codes, internal retries, memory, and staying up.

use std::collections::{BTreeMap, BTreeSet};

use super::{Damages, Report, Violation};
use crate::history::{Entry, Event, Failure, Question, Record, Selection, Settings, Signal, names};

/// A request lives 12 s at most and may touch every database. A loop without a pause would pass this at once.
const REROUTES_PER_REQUEST: u64 = 200;
/// A request that its client gave up on may go on for this long.
const REQUEST_LIFE_US: i64 = 12_000_000;
/// Lines that are acknowledged in so many different seconds give a working tail three looks.
const SECONDS_OF_NEWS: usize = 10;
/// A tail whose looks fail closes after a minute.
const SENT_WITHIN_US: i64 = 70_000_000;

/// Whether the entry is a client's request, and if so whether it failed.
pub fn outcome(entry: &Entry) -> Option<Option<&Failure>> {
    match &entry.event {
        Event::Write { reply, .. } | Event::Scrape { reply, .. } => Some(reply.as_ref().err()),
        Event::Censuses { reply, .. } => Some(reply.as_ref().err()),
        Event::Read { reply, .. } => Some(reply.as_ref().err()),
        Event::Probe { reply, .. } => Some(reply.as_ref().err()),
        _ => None,
    }
}

fn is_heavy(entry: &Entry) -> bool {
    matches!(entry.event, Event::Censuses { question: Question::HeavySums, .. })
}

fn is_followed(selection: &Selection, line: &Record) -> bool {
    selection.scope.streams().any(|stream| stream == line.stream)
        && (selection.after_ms + 1..=selection.until_ms).contains(&line.time_ms)
}

/// Whether a tail never sent a line that was acknowledged long before its silence ended.
fn withheld_a_line(history: &[Entry], silence: &Entry, selection: &Selection) -> bool {
    let looks_of_tail = history.iter().filter_map(|entry| match &entry.event {
        Event::Tail { selection: tailed, looks }
            if entry.node == silence.node && tailed == selection =>
        {
            Some(looks)
        }
        _ => None,
    });
    let sent = BTreeSet::from_iter(looks_of_tail.flatten().flatten());
    history.iter().any(|entry| {
        matches!(&entry.event, Event::Write { signal: Signal::Logs, records, reply: Ok((0, _)) }
            if entry.end_us + SENT_WITHIN_US < silence.end_us
                && records.iter().any(|line| is_followed(selection, line) && !sent.contains(line)))
    })
}

/// Whether lines kept coming for a tail. In a long outage of writes it has nothing to send.
fn had_news(history: &[Entry], silence: &Entry, selection: &Selection) -> bool {
    let is_news = |entry: &&Entry| {
        matches!(&entry.event, Event::Write { signal: Signal::Logs, records, reply: Ok(_) }
            if records.iter().any(|line| is_followed(selection, line)))
            && (silence.start_us..silence.end_us).contains(&entry.end_us)
    };
    let seconds = history.iter().filter(is_news).map(|entry| entry.end_us / 1_000_000);
    BTreeSet::from_iter(seconds).len() >= SECONDS_OF_NEWS
}

pub fn check(history: &[Entry], settings: &Settings, damages: &Damages, report: &mut Report) {
    let mut unavailable = 0;
    let mut unanswered = 0;
    let mut faults = 0;
    let mut peak_bytes = 0;
    let mut peak_reroutes = 0;
    let mut last_gauges = BTreeMap::new();
    let mut last_reused = BTreeMap::new();
    let mut reused = 0;
    for entry in history {
        match outcome(entry).flatten() {
            Some(Failure::Status(503, _)) => unavailable += 1,
            Some(Failure::Unreachable | Failure::NoReply(_)) => unanswered += 1,
            Some(Failure::Status(422, _)) if is_heavy(entry) => {}
            Some(Failure::Status(400 | 500, text)) if damages.are_named(entry, text) => {}
            Some(failure) => {
                let request = match &entry.event {
                    Event::Read { query, .. } | Event::Probe { request: query, .. } => query,
                    Event::Censuses { .. } => "a census",
                    _ => "a write",
                };
                report.flag(
                    Violation::WrongStatus,
                    entry,
                    format_args!("{failure:?} for {request}"),
                );
            }
            None => {}
        }
        if let Event::Gauges { resident_bytes, .. } | Event::PeakMemory(resident_bytes) =
            entry.event
        {
            peak_bytes = peak_bytes.max(resident_bytes);
            if settings.memory_bytes.is_some_and(|limit| resident_bytes > limit) {
                report.flag(
                    Violation::UnboundedMemory,
                    entry,
                    format_args!("{resident_bytes} bytes resident"),
                );
            }
        }
        match &entry.event {
            Event::Fault(_) | Event::Trial(_) if entry.end_us - entry.start_us > 1000 => {
                faults += 1
            }
            // No node starts without a map.
            Event::Exit(how)
                if names(how, "map") && damages.have_map(entry.start_us, entry.end_us) => {}
            Event::Exit(how) => report.flag(Violation::NodeExited, entry, how),
            Event::Stuck(what) => report.flag(Violation::Stuck, entry, what),
            Event::SilentTail(selection)
                if had_news(history, entry, selection)
                    || withheld_a_line(history, entry, selection) =>
            {
                report.flag(Violation::Stuck, entry, "a tail fell silent")
            }
            &Event::Gauges { reroutes, reused_results, .. } => {
                let earlier = last_reused.insert(entry.node, reused_results).unwrap_or(0);
                reused += reused_results.saturating_sub(earlier);
                let (since_us, before) = last_gauges
                    .insert(entry.node, (entry.start_us, reroutes))
                    .unwrap_or((0, reroutes));
                if reroutes > before {
                    let is_live = |other: &&Entry| {
                        other.start_us < entry.end_us && other.end_us + REQUEST_LIFE_US > since_us
                    };
                    let on_node = history.iter().filter(|other| other.node == entry.node);
                    let requests =
                        on_node.filter(is_live).filter_map(outcome).count().max(1) as u64;
                    let each = (reroutes - before).div_ceil(requests);
                    peak_reroutes = peak_reroutes.max(each);
                    if each > REROUTES_PER_REQUEST {
                        report.flag(
                            Violation::UnboundedRetries,
                            entry,
                            format_args!("{each} reroutes a request"),
                        );
                    }
                }
            }
            _ => {}
        }
    }
    report.figures.push(format!(
        "{faults} faults and scalings; {unavailable} requests got 503 and {unanswered} no reply"
    ));
    report.figures.push(format!("{reused} cached results were used again"));
    report.figures.push(format!(
        "peaks: {} MiB a node, {peak_reroutes} reroutes a request",
        peak_bytes >> 20
    ));
}
