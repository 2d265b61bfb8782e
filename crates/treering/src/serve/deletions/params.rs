//! The parameters of a deletion. It cannot be undone, so it refuses what a query would pass over
//! or guess at: each such part may have been meant to narrow it.

use std::ops::Range;

use axum::{
    body::Bytes,
    extract::{FromRequest, Request},
};
use treering_core::{Error, Result, TimeRange, Timestamp};
use treering_eval::{
    http::{Params, is_form},
    times::Grammar,
};

use crate::serve::admin::Failure;

const REPEATABLE: [&str; 2] = ["match[]", "id"];
/// The years 2001 to 2100. A number is one of these times in one unit at most.
const LIKELY_SECONDS: Range<f64> = 1e9..4.1e9;

pub struct StrictParams(pub Params);

impl<S: Send + Sync> FromRequest<S> for StrictParams {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Result<Self, Failure> {
        let (head, body) = request.into_parts();
        let body = Bytes::from_request(Request::new(body), state).await;
        let body = body.map_err(|refusal| Error::Invalid(refusal.body_text()))?;
        if !body.is_empty() && !is_form(&head) {
            let cause = "a deletion's parameters go in its URL, or in a body of the type \
                         application/x-www-form-urlencoded";
            return Err(Error::Invalid(cause.into()).into());
        }
        Ok(Self(Params::of(&head, &body)))
    }
}

impl StrictParams {
    /// Returns whether it is a dry run.
    pub fn check(&self, known: &[&str]) -> Result<bool> {
        let Self(params) = self;
        for (name, value) in &params.0 {
            let fault = if name != "dry_run" && !known.contains(&&**name) {
                "no parameter"
            } else if name != "dry_run" && value.is_empty() {
                "an empty parameter"
            } else if !REPEATABLE.contains(&&**name) && params.all(name).next() != Some(value) {
                "two values for"
            } else {
                continue;
            };
            return Err(Error::Invalid(format!("this deletion has {fault} {name:?}")));
        }
        Ok(params.all("dry_run").any(|value| value != "false"))
    }

    /// From `start` to `end`, both included, and up to the present. The `grammar` is that of the
    /// same API's queries.
    pub fn time(&self, grammar: Grammar<Timestamp>, present: Timestamp) -> Result<TimeRange> {
        let [start, end] = ["start", "end"].map(|name| self.bound(name, grammar));
        let end = end?.unwrap_or(Timestamp::MAX).min(present);
        let time = TimeRange::inclusive(start?.unwrap_or(Timestamp::MIN), end);
        if time.is_empty() || end.0 <= 0 {
            return Err(Error::Invalid("start must be before end, and in the past".into()));
        }
        Ok(time)
    }

    fn bound(&self, name: &str, grammar: Grammar<Timestamp>) -> Result<Option<Timestamp>> {
        let in_its_unit = |text: &str| {
            let time = (grammar.parse)(text)?;
            let number = text.parse::<f64>().unwrap_or(0.0);
            let is_likely = |seconds| LIKELY_SECONDS.contains(&seconds);
            let has_other_unit = [1e3, 1e6, 1e9].iter().any(|unit| is_likely(number / unit));
            (is_likely(time.0 as f64 / 1e9) || !has_other_unit).then_some(time)
        };
        self.0.read(name, &format!("time: expected {}", grammar.expected), in_its_unit)
    }
}
