//! Where the time of acknowledged writes went, and which writers they waited for.
//!
//! A request waits for all its parts, so its time is divided along the way of the part that ended last.

use std::{collections::BTreeMap, time::Duration};

use treering_core::{Batch, DecodingTimes};
use treering_map::{message::WriterTimes, timers::WRITE_TARGET};

/// A writer that has left keeps its series for long enough to be scraped.
const FORGET_AFTER: Duration = Duration::from_secs(900);

/// A gateway's totals since it started.
#[derive(Clone, Debug, Default)]
pub struct AckTimes {
    /// In the order of [`Self::STAGES`]. They add up to the time of all writers below.
    pub stages: [Duration; Self::STAGES.len()],
    /// The time in each stage, of late writes alone.
    pub late_stages: [Duration; Self::STAGES.len()],
    /// By the address of the owner of each request's last part.
    pub writers: BTreeMap<String, Awaited>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Awaited {
    pub requests: u64,
    pub late_requests: u64,
    /// The whole time of those requests.
    pub time: Duration,
    last_at: Duration,
}

/// A message's way to a writer, and its reply's way back.
#[derive(Clone, Copy)]
pub(super) struct RoundTrip {
    pub sent_at: Duration,
    pub answered_at: Duration,
    pub at_writer: WriterTimes,
}

/// Where a part's time went, over all of its trips that a writer answered.
#[derive(Clone, Copy, Default)]
pub(super) struct Journey {
    hold: Duration,
    network: Duration,
    pub at_writer: WriterTimes,
    answered_at: Option<Duration>,
}

impl Journey {
    pub fn of(posted_at: Duration, trip: RoundTrip) -> Self {
        let away = trip.answered_at.saturating_sub(trip.sent_at);
        Self {
            hold: trip.sent_at.saturating_sub(posted_at),
            network: away.saturating_sub(trip.at_writer.total()),
            at_writer: trip.at_writer,
            answered_at: Some(trip.answered_at),
        }
    }

    pub fn extend(&mut self, later: Self) {
        self.hold += later.hold;
        self.network += later.network;
        self.at_writer.table += later.at_writer.table;
        self.at_writer.tick += later.at_writer.tick;
        self.at_writer.store += later.at_writer.store;
        self.at_writer.apply += later.at_writer.apply;
        self.answered_at = later.answered_at;
    }
}

/// The moments of one request, on the gateway's clock.
pub(super) struct Timeline {
    pub began_at: Duration,
    pub posted_at: Duration,
    /// Of the part that ended last.
    pub journey: Journey,
    pub ended_at: Duration,
}

impl AckTimes {
    /// `docs/overload.md` says what each covers.
    pub const STAGES: [&str; 10] =
        ["queue", "decode", "route", "hold", "network", "table", "tick", "store", "apply", "retry"];

    pub(super) fn add(&mut self, batch: &dyn Batch, timeline: &Timeline, writer: &str) {
        let Timeline { began_at, posted_at, journey, ended_at } = *timeline;
        let Journey { hold, network, at_writer, answered_at } = journey;
        let WriterTimes { table, tick, store, apply } = at_writer;
        let route = posted_at.saturating_sub(began_at);
        let network = network + ended_at.saturating_sub(answered_at.unwrap_or(ended_at));
        let retry = ended_at.saturating_sub(posted_at + hold + network + at_writer.total());
        let DecodingTimes { queue, decode } = batch.decoding_times();
        let times = [queue, decode, route, hold, network, table, tick, store, apply, retry];
        self.stages.iter_mut().zip(times).for_each(|(total, time)| *total += time);
        let time = queue + decode + ended_at.saturating_sub(began_at);
        let tenant = batch.tenant().as_str();
        let signal = batch.signal().as_str();
        let stages = || Vec::from_iter(Self::STAGES.iter().zip(times));
        if time > WRITE_TARGET {
            self.late_stages.iter_mut().zip(times).for_each(|(total, time)| *total += time);
            tracing::debug!(tenant, signal, writer, stages = ?stages(), "acknowledged late");
        } else {
            tracing::trace!(tenant, signal, writer, stages = ?stages(), "acknowledged");
        }

        if !self.writers.contains_key(writer) {
            self.writers.retain(|_, awaited| ended_at < awaited.last_at + FORGET_AFTER);
            self.writers.insert(writer.into(), Awaited::default());
        }
        let awaited = self.writers.get_mut(writer).expect("it has just been added");
        awaited.requests += 1;
        awaited.late_requests += u64::from(time > WRITE_TARGET);
        awaited.time += time;
        awaited.last_at = ended_at;
    }
}
