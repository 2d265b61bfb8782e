//! Seeded, random-access telemetry of an invented company, Larkspur.
//!
//! Every record is a pure function of the [`Spec`] and its own number, so an answer can be checked by recomputing the
//! records instead of storing them. Samples and lines come from pod *slots*, whose pods are replaced now and then.
//! Traces come from *lanes*, each a steady flow of requests into one service.

mod cadence;
mod company;
mod logs;
mod metrics;
mod random;
mod spans;
mod traces;
mod words;
mod world;

pub use cadence::Cadence;
pub use company::Company;
pub use logs::{Line, LineFormat};
pub use metrics::{BUCKET_BOUNDS, Kind, SERIES_PER_POD, Scrape, Series};
pub use random::Random;
pub use spans::Value;
pub use traces::{Operation, Span};
pub use world::{Pod, Service, Spec, Surge, World, ZONE_LABEL};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    clap::ValueEnum,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Signal {
    Metrics,
    Logs,
    Traces,
}

impl Signal {
    pub const ALL: [Self; 3] = [Self::Metrics, Self::Logs, Self::Traces];

    /// What its records are called.
    pub fn records(self) -> &'static str {
        ["samples", "lines", "spans"][self as usize]
    }

    /// Records a second at a scale of 1.
    pub fn larkspur_rate(self) -> f64 {
        [3e6, 250e3, 400e3][self as usize]
    }
}

pub fn now_ns() -> i64 {
    jiff::Timestamp::now().as_nanosecond() as i64
}

pub const MILLISECOND_NS: i64 = 1_000_000;
pub const SECOND_NS: i64 = 1_000_000_000;

/// Appends formatted text to a `String`, which cannot fail.
macro_rules! put {
    ($text:expr, $($format:tt)*) => {{
        let _ = std::fmt::Write::write_fmt(&mut *$text, format_args!($($format)*));
    }};
}
pub(crate) use put;
