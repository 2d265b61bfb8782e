//! Telling a slow transfer from one that hangs, by the bytes that pass.
//!
//! The HTTP client reports them. An attempt of which nothing is reported is judged by its age alone.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

/// Buffers fill within this time of a body's first byte, whether or not anyone reads them.
const BURST: Duration = Duration::from_millis(50);
/// Less is no progress, so that a few bytes now and then keep no attempt alive.
const STEP_BYTES: u64 = 16 << 10;
/// By direction, about how much can pass with no sign. An upload is seen only as it enters buffers:
/// the HTTP client's, and the socket's, which Linux lets grow to 4 MiB.
const UNSEEN_BYTES: [u64; 2] = [(512 << 10) + (4 << 20), 2 * STEP_BYTES];
const MAX_UNSEEN_FOR: Duration = Duration::from_secs(60);
/// A transfer this many times slower than another has a bad connection, and not a full link.
const STRAGGLER_RATIO: f64 = 8.0;
const FASTEST_LASTS: Duration = Duration::from_secs(2);
const PACE_LASTS: Duration = Duration::from_secs(5);
/// What an upload takes beyond this is put down to the link.
const USUAL_LATENCY: Duration = Duration::from_millis(250);
/// A finished upload's weight falls by a factor of e in this time, and it is forgotten after three.
const UPLOADS_FADE: Duration = Duration::from_secs(10);
/// An upload may take this many times as long as those before it, since a link fills quickly.
const UPLOAD_SLACK: f64 = 3.0;

tokio::task_local! {
    static CURRENT: Progress;
}

#[derive(Clone, Copy, Debug)]
pub enum Direction {
    Up,
    Down,
}

/// How fast a node's transfers have lately been, by direction.
#[derive(Debug, Default)]
pub(super) struct Link([Mutex<Speeds>; 2], Mutex<Option<Uploads>>);

/// The steps of finished uploads, and the seconds that they waited for the link.
///
/// An upload that fits in its buffers gives no sign before its end. With many nodes on a full link all
/// are like that, and only those that have ended show how slow the next will be.
#[derive(Clone, Copy, Debug)]
struct Uploads {
    steps: f64,
    seconds: f64,
    at: Instant,
}

fn steps(bytes: u64) -> f64 {
    bytes.div_ceil(STEP_BYTES).max(1) as f64
}

#[derive(Debug, Default)]
struct Speeds {
    /// In bytes a second, and when it was seen.
    fastest: Option<(f64, Instant)>,
    /// When a body last had to wait for the link.
    waited_at: Option<Instant>,
}

impl Link {
    /// The bytes a second that one transfer can expect, if any has lately had to wait for the link.
    pub fn pace(&self, direction: Direction) -> Option<f64> {
        let speeds = self.0[direction as usize].lock();
        speeds.waited_at.filter(|at| at.elapsed() < PACE_LASTS)?;
        Some(speeds.fastest?.0)
    }

    fn note_upload(&self, bytes: u64, took: Duration) {
        let mut uploads = self.1.lock();
        let at = Instant::now();
        let seconds = took.saturating_sub(USUAL_LATENCY).as_secs_f64();
        let mut all = Uploads { steps: steps(bytes), seconds, at };
        if let Some(earlier) = *uploads {
            let weight = (-(at - earlier.at).div_duration_f64(UPLOADS_FADE)).exp();
            all.steps += earlier.steps * weight;
            all.seconds += earlier.seconds * weight;
        }
        *uploads = Some(all);
    }

    /// The seconds for which so many bytes in buffers may give no sign.
    fn unseen_seconds(&self, direction: Direction, bytes: u64) -> f64 {
        let by_pace = self.pace(direction).map_or(0.0, |pace| bytes as f64 / pace.max(1.0));
        let applies = |uploads: &Uploads| {
            matches!(direction, Direction::Up) && uploads.at.elapsed() < UPLOADS_FADE * 3
        };
        let per_step =
            self.1.lock().filter(applies).map_or(0.0, |uploads| uploads.seconds / uploads.steps);
        by_pace.max(steps(bytes) * per_step * UPLOAD_SLACK)
    }

    /// A transfer that did not wait shows only that the link is at least so fast.
    fn observe(&self, direction: Direction, speed: f64, has_waited: bool) {
        let mut speeds = self.0[direction as usize].lock();
        let now = Instant::now();
        let replaces = |(best, at)| speed >= best || has_waited && now - at > FASTEST_LASTS;
        if speeds.fastest.is_none_or(replaces) {
            speeds.fastest = Some((speed, now));
        }
        if has_waited {
            speeds.waited_at = Some(now);
        }
    }
}

/// The attempts at one request that are under way.
#[derive(Debug)]
pub(super) struct Race {
    link: Arc<Link>,
    attempts: Mutex<Vec<Attempt>>,
}

#[derive(Debug)]
struct Attempt {
    number: u32,
    began: Instant,
    moved_at: Option<Instant>,
    bytes: u64,
    body: Option<Body>,
    outrun: CancellationToken,
}

#[derive(Clone, Copy, Debug)]
struct Body {
    direction: Direction,
    began: Instant,
    burst_bytes: u64,
    /// Since the burst: all, and as of the last step.
    bytes: u64,
    stepped_bytes: u64,
    longest_pause: Duration,
}

/// Why an attempt was ended before it had an outcome.
pub(super) enum Cut {
    Silent,
    /// Another is further, and moving, so this one only took a share of the link from it.
    Outrun,
}

impl Body {
    fn speed(&self) -> f64 {
        self.bytes as f64 / self.began.elapsed().as_secs_f64()
    }
}

impl Attempt {
    /// When its next sign is due, if it is well.
    fn expected_at(&self, link: &Link) -> Instant {
        let unseen_for = self.body.map_or(Duration::ZERO, |body| {
            let unseen = UNSEEN_BYTES[body.direction as usize].max(body.burst_bytes);
            let bytes = unseen.min(body.burst_bytes + body.bytes);
            let seconds = link.unseen_seconds(body.direction, bytes);
            Duration::from_secs_f64(seconds).max(body.longest_pause * 2).min(MAX_UNSEEN_FOR)
        });
        self.moved_at.unwrap_or(self.began) + unseen_for
    }

    fn straggles(&self, link: &Link) -> bool {
        self.body.filter(|body| body.stepped_bytes > 0).is_some_and(|body| {
            link.pace(body.direction).is_some_and(|pace| body.speed() * STRAGGLER_RATIO < pace)
        })
    }
}

impl Race {
    pub fn new(link: Arc<Link>) -> Arc<Self> {
        Arc::new(Self { link, attempts: Mutex::default() })
    }

    /// Runs an attempt until it ends, is outrun, or has been silent for `limit`. Also gives when it
    /// last moved.
    pub async fn run<T>(
        self: &Arc<Self>,
        number: u32,
        limit: Duration,
        attempt: impl Future<Output = T>,
    ) -> (Result<T, Cut>, Option<Instant>) {
        let began = Instant::now();
        let outrun = CancellationToken::new();
        let (moved_at, bytes, body) = Default::default();
        let entry = Attempt { number, began, moved_at, bytes, body, outrun: outrun.clone() };
        self.attempts.lock().push(entry);
        let progress = Progress { race: self.clone(), number };
        let silence = async {
            let mut deadline = began + limit;
            while Instant::now() < deadline {
                sleep_until(deadline).await;
                deadline =
                    progress.with(|attempt| attempt.expected_at(&self.link)).unwrap_or(began)
                        + limit;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = CURRENT.scope(progress.clone(), attempt) => Ok(outcome),
            () = outrun.cancelled() => Err(Cut::Outrun),
            () = silence => Err(Cut::Silent),
        };
        let moved_at = progress.with(|attempt| attempt.moved_at).flatten();
        self.attempts.lock().retain(|other| other.number != number);
        (outcome, moved_at)
    }

    /// Until when an attempt is only slow, if its next sign may be `grace` late.
    pub fn is_well_until(&self, grace: Duration) -> Option<Instant> {
        let attempts = self.attempts.lock();
        let well = attempts.iter().filter(|attempt| !attempt.straggles(&self.link));
        let expected = well.map(|attempt| (attempt.began, attempt.expected_at(&self.link)));
        let last = expected.filter(|(began, at)| at > began).map(|(_, at)| at).max()?;
        Some(last + grace).filter(|&until| until > Instant::now())
    }

    pub fn has_moved_within(&self, time: Duration) -> bool {
        self.attempts
            .lock()
            .iter()
            .any(|attempt| attempt.moved_at.is_some_and(|at| at.elapsed() < time))
    }
}

/// Where an HTTP client reports the bodies of one attempt at a request to the store.
#[derive(Clone, Debug)]
pub struct Progress {
    race: Arc<Race>,
    number: u32,
}

impl Progress {
    /// Of the attempt that is being polled. Its maker ends it if it falls silent.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    fn with<T>(&self, change: impl FnOnce(&mut Attempt) -> T) -> Option<T> {
        self.race
            .attempts
            .lock()
            .iter_mut()
            .find(|attempt| attempt.number == self.number)
            .map(change)
    }

    pub fn begin_body(&self, direction: Direction) {
        let (burst_bytes, bytes, stepped_bytes, longest_pause) = Default::default();
        let began = Instant::now();
        let body = Body { direction, began, burst_bytes, bytes, stepped_bytes, longest_pause };
        self.with(|attempt| attempt.body = Some(body));
    }

    /// Notes that `bytes` more of the body have been handed to the connection, or have come from it.
    pub fn note_bytes(&self, bytes: u64) {
        let link = &self.race.link;
        let now = Instant::now();
        let lead = self.with(|attempt| {
            attempt.bytes += bytes;
            let body = attempt.body.as_mut()?;
            if now < body.began + BURST {
                body.burst_bytes += bytes;
                return None;
            }
            body.bytes += bytes;
            if body.bytes < body.stepped_bytes + STEP_BYTES {
                return None;
            }
            let pause = now - attempt.moved_at.map_or(body.began, |at| at.max(body.began));
            body.stepped_bytes = body.bytes;
            attempt.moved_at = Some(now);
            body.longest_pause = body.longest_pause.max(pause);
            link.observe(body.direction, body.speed(), true);
            (!attempt.straggles(link)).then_some(attempt.bytes)
        });
        if let Some(lead) = lead.flatten() {
            let attempts = self.race.attempts.lock();
            attempts
                .iter()
                .filter(|attempt| attempt.bytes < lead)
                .for_each(|attempt| attempt.outrun.cancel());
        }
    }

    /// The whole body has arrived at its other end.
    pub fn end_body(&self) {
        self.with(|attempt| {
            let body = attempt.body.take()?;
            let now = Instant::now();
            let seconds = (now - attempt.began).max(BURST).as_secs_f64();
            let speed = (body.burst_bytes + body.bytes) as f64 / seconds;
            self.race.link.observe(body.direction, speed, false);
            if let Direction::Up = body.direction {
                self.race.link.note_upload(body.burst_bytes + body.bytes, now - attempt.began);
            }
            attempt.moved_at.replace(now)
        });
    }
}
