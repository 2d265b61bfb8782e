//! The rules that decide which requests go wrong, and how. They are the JSON of `/_faults`.

use std::str::FromStr;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::latency::{Allowance, Latency, RateCaps};

/// A fixed time (`50ms`), or one drawn uniformly from a range (`20ms..200ms`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Delay {
    shortest: Duration,
    longest: Duration,
}

const LONGEST_DELAY: Duration = Duration::from_secs(24 * 3600);

impl FromStr for Delay {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (shortest, longest) = text.split_once("..").unwrap_or((text, text));
        match (humantime::parse_duration(shortest), humantime::parse_duration(longest)) {
            (Ok(shortest), Ok(longest)) if shortest <= longest && longest <= LONGEST_DELAY => {
                Ok(Self { shortest, longest })
            }
            _ => {
                Err(format!("{text:?} is not a delay of up to a day, such as 50ms or 20ms..200ms"))
            }
        }
    }
}

impl TryFrom<String> for Delay {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl std::fmt::Display for Delay {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            formatter,
            "{}..{}",
            humantime::format_duration(self.shortest),
            humantime::format_duration(self.longest)
        )
    }
}

impl From<Delay> for String {
    fn from(delay: Delay) -> Self {
        delay.to_string()
    }
}

impl Delay {
    pub(crate) fn bounds_ms(self) -> (f64, f64) {
        (self.shortest.as_micros() as f64 / 1000.0, self.longest.as_micros() as f64 / 1000.0)
    }

    pub(crate) fn draw(self, random: &mut SmallRng) -> Duration {
        random.random_range(self.shortest..=self.longest)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Get,
    Head,
    Put,
    List,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// The request works, but takes this much longer.
    Latency(Delay),
    /// 503 SlowDown, with no effect.
    SlowDown,
    /// 503 SlowDown for the requests beyond this many a second.
    RateLimit(u32),
    /// 500 InternalError, with no effect.
    InternalError,
    /// 409 ConditionalRequestConflict, with no effect, as S3 answers a conditional write that races another.
    Conflict,
    /// The connection closes, with no effect.
    DropConnection,
    /// No effect and no reply. The connection closes when no such rule covers the request any more.
    BlackHole,
    /// The request takes effect, and then the connection closes.
    LoseReply,
    /// The request takes effect, and then gets a 500.
    ErrorAfterEffect,
    /// The connection closes, and the request takes effect this much later.
    LateWrite(Delay),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    pub fault: Fault,
    /// Only the client with this access key id.
    pub key_id: Option<String>,
    /// Only these operations. All, if empty.
    #[serde(default)]
    pub operations: Vec<Operation>,
    /// Only requests whose object key, or listing prefix, contains this.
    #[serde(default)]
    pub key_contains: String,
    /// The share of matching requests to strike. All, if absent.
    pub probability: Option<f64>,
    /// Stop after striking this many.
    pub times: Option<u64>,
    /// How many it has struck.
    #[serde(default)]
    pub hits: u64,
}

impl Rule {
    /// A rule that strikes every request.
    pub fn new(fault: Fault) -> Self {
        Self {
            fault,
            key_id: None,
            operations: Vec::new(),
            key_contains: String::new(),
            probability: None,
            times: None,
            hits: 0,
        }
    }

    fn covers(&self, call: &Call) -> bool {
        self.key_id.as_ref().is_none_or(|key_id| *key_id == call.key_id)
            && (self.operations.is_empty() || self.operations.contains(&call.operation))
            && call.key.contains(&self.key_contains)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Replaces `--latency` for as long as these faults stand.
    pub latency: Option<Latency>,
    pub seed: u64,
    pub rules: Vec<Rule>,
}

impl Faults {
    pub(crate) fn parse(json: &[u8]) -> Result<Self, s3s::StdError> {
        let faults: Self = serde_json::from_slice(json)?;
        if faults
            .rules
            .iter()
            .filter_map(|rule| rule.probability)
            .any(|share| !(0.0..=1.0).contains(&share))
        {
            return Err("a probability must be between 0 and 1".into());
        }
        Ok(faults)
    }
}

/// What rules can see of a request.
pub struct Call {
    pub key_id: String,
    pub operation: Operation,
    /// An object's key, a listing's prefix, or the body of a bulk deletion.
    pub key: String,
}

impl Call {
    /// A bulk deletion is counted under its first key.
    pub fn first_key(&self) -> &str {
        let first = || Some(self.key.split_once("<Key>")?.1.split_once("</Key>")?.0);
        (self.operation == Operation::Delete).then(first).flatten().unwrap_or(&self.key)
    }
}

/// What happens to one request.
pub struct Fate {
    pub latency: Duration,
    /// The latency if the answer is 304 Not Modified.
    pub unmodified_latency: Duration,
    pub fault: Option<Fault>,
    /// How long a late write waits.
    pub lateness: Duration,
}

pub struct Injector {
    pub faults: Faults,
    pub usual_latency: Latency,
    random: SmallRng,
    /// One for each rule, though only those that limit a rate use theirs.
    allowances: Vec<Allowance>,
    caps: RateCaps,
}

impl Injector {
    pub fn new(usual_latency: Latency, faults: Faults) -> Self {
        let allowances = vec![Allowance::full(Instant::now()); faults.rules.len()];
        let random = SmallRng::seed_from_u64(faults.seed);
        Self { random, faults, usual_latency, allowances, caps: RateCaps::default() }
    }

    pub fn latency(&self) -> Latency {
        self.faults.latency.unwrap_or(self.usual_latency)
    }

    /// Latency rules add up. Of the others, the first that strikes decides, and the rate caps come last.
    pub fn decide(&mut self, call: &Call) -> Fate {
        let profile = self.latency();
        let now = Instant::now();
        let [latency, unmodified_latency] = profile.draw(call.operation, &mut self.random);
        let mut fate = Fate { latency, unmodified_latency, fault: None, lateness: Duration::ZERO };
        for (rule, allowance) in self.faults.rules.iter_mut().zip(&mut self.allowances) {
            if !rule.covers(call)
                || rule.times.is_some_and(|times| rule.hits >= times)
                || rule.probability.is_some_and(|share| !self.random.random_bool(share))
            {
                continue;
            }
            match rule.fault {
                Fault::Latency(delay) => {
                    let added = delay.draw(&mut self.random);
                    fate.latency += added;
                    fate.unmodified_latency += added;
                }
                _ if fate.fault.is_some() => continue,
                Fault::RateLimit(per_second) if allowance.admits(per_second, now) => continue,
                Fault::LateWrite(delay) => {
                    (fate.fault, fate.lateness) = (Some(rule.fault), delay.draw(&mut self.random))
                }
                fault => fate.fault = Some(fault),
            }
            rule.hits = rule.hits.saturating_add(1);
        }
        if fate.fault.is_none() && !self.caps.admit(profile, call, now) {
            fate.fault = Some(Fault::SlowDown);
        }
        fate
    }

    pub fn swallows(&self, call: &Call) -> bool {
        self.faults.rules.iter().any(|rule| rule.fault == Fault::BlackHole && rule.covers(call))
    }
}
