//! Requests that must be answered while the bucket is damaged, or fail by name. The ledger judges the answers.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rand::prelude::*;

use crate::client::{Client, PATIENCE, TENANT_HEADER, until};
use crate::history::{Event, Failure, STREAMS, Scope, Signal, names};
use crate::query::{Form, Query};
use crate::send::{exchange, trace_id};
use crate::workload::Workload;

/// Enough to meet most ranges.
const NEW_TRACES: usize = 24;

pub struct Survey<'a> {
    pub client: &'a Client,
    pub workload: &'a Workload,
    pub damaged: Vec<String>,
    pub random: Mutex<StdRng>,
}

impl Survey<'_> {
    fn any_node(&self) -> usize {
        self.client.pick_node(&mut *self.random.lock())
    }

    /// The damaged objects that a text names.
    pub fn named_in(&self, text: &str) -> BTreeSet<String> {
        self.damaged.iter().filter(|object| names(text, object)).cloned().collect()
    }

    /// Repeats an attempt until it succeeds, and otherwise records its last failure.
    pub async fn insist<T: Default>(
        &self,
        what: &str,
        limit: Duration,
        attempt: impl AsyncFn() -> Result<T, Failure>,
    ) -> T {
        let last = Mutex::new(Ok(T::default()));
        until(limit, || async {
            let outcome = attempt().await;
            let is_done = outcome.is_ok();
            *last.lock() = outcome;
            is_done
        })
        .await;
        last.into_inner().unwrap_or_else(|failure| {
            let problem = format!("after the damage of {}, {what}: {failure:?}", self.damaged[0]);
            self.client.history.note(None, Event::Stuck(problem));
            T::default()
        })
    }

    /// Asks for every record, and returns the objects that the failures name.
    pub async fn everything(&self) -> BTreeSet<String> {
        let (times, step_ms) = self.workload.all_time();
        let stream = Scope::Stream(self.random.lock().random_range(0..STREAMS));
        let queries = Signal::ALL.into_iter().flat_map(|signal| {
            let totals = [Form::Counts, Form::Sums].map(|form| (Scope::All, form));
            let totals = totals.into_iter().filter(move |_| signal != Signal::Exemplars);
            let forms = totals.chain([(stream, Form::Listing)]);
            forms.map(move |(scope, form)| Query::covering(signal, scope, form, times, step_ms))
        });
        let ask = |query| {
            self.insist(
                "a query neither succeeded nor named an object",
                PATIENCE,
                async move || match self.client.read(self.any_node(), query).await {
                    Err(Failure::Status(_, text)) if !self.named_in(&text).is_empty() => {
                        Ok(self.named_in(&text))
                    }
                    outcome => outcome.map(|()| BTreeSet::new()),
                },
            )
        };
        join_all(queries.map(ask)).await.into_iter().flatten().collect()
    }

    /// A new record of each stream must be stored and read. That may take a new epoch, which starts at the horizon.
    pub async fn new_records(&self) {
        let limit = 2 * PATIENCE + self.workload.max_future();
        let round_trip = |signal| {
            self.insist("new records were not stored and read", limit, async move || {
                let nodes = [self.any_node(), self.any_node()];
                self.client.round_trip(self.workload, signal, nodes).await
            })
        };
        let trace = self.insist("a new trace was not found", limit, async || {
            try_join_all([(); NEW_TRACES].map(|()| self.new_trace())).await.map(drop)
        });
        tokio::join!(join_all(Signal::ALL.map(round_trip)), trace);
    }

    /// Every recorded trace has spans of all ages, so this one is of another tenant.
    async fn new_trace(&self) -> Result<(), Failure> {
        let client = self.client;
        let tenant = format!("{}-new", self.client.tenant);
        let stream = self.random.lock().random_range(STREAMS..1 << 20);
        let span = self.workload.new_record(stream, client.history.now_ms());
        client.write_unrecorded(self.any_node(), &tenant, Signal::Traces, &[span]).await;
        let request = client.get(self.any_node(), &format!("/api/traces/{}", trace_id(stream)));
        let (status, text) = exchange(request.header(TENANT_HEADER, tenant)).await?;
        // A known issue: a lost slot, or a database that does not open, may have had a span of any trace.
        let may_have_span =
            |object: &String| object.contains("/log/") || object.ends_with("/manifest");
        if status == 200 || self.named_in(&text).iter().any(may_have_span) {
            Ok(())
        } else {
            Err(Failure::Status(status, text))
        }
    }
}
