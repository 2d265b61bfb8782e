//! Leaves out what another Treering's rules gave, from the time at which the target got those rules.
//!
//! A copy would be a sender's sample, which hides the rule's own and is never revised. And a source that
//! has lost its senders goes on running its rules over nothing.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeSet, HashMap},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use prost::Message;
use reqwest::Method;
use serde::Deserialize;
use treering_eval::http::now;

use super::{
    Series, Wanted, read_stored,
    stored::{Stored, labels_of},
};
use crate::{
    HOUR_MS, Source, Window, show_millis,
    source::{UNREAD_TARGET, ask_json},
};

const ALERT_METRICS: [&str; 2] = ["ALERTS", "ALERTS_FOR_STATE"];
/// Older samples of recording rules stay as they are.
const REVISED_FOR_MS: i64 = 24 * HOUR_MS;

pub struct RuleOutputs<'a> {
    source: &'a Source,
    target: &'a Source,
    /// When the target began to record each metric.
    recorded_from_ms: HashMap<String, i64>,
    /// When it began to evaluate each alert.
    alerting_from_ms: HashMap<String, i64>,
    left_out: Cell<usize>,
    differences: RefCell<Vec<String>>,
}

impl<'a> RuleOutputs<'a> {
    pub async fn new(source: &'a Source, target: &'a Source) -> Result<Self> {
        #[derive(Deserialize)]
        struct Reply {
            data: Outputs,
        }
        #[derive(Deserialize)]
        struct Outputs {
            outputs: Vec<Output>,
        }
        #[derive(Deserialize)]
        struct Output {
            record: String,
            alert: String,
            first_ms: i64,
        }
        let request = target.request(Method::GET, "/api/v1/status/rule-outputs")?;
        let reply: Reply = ask_json(request.query(&[("language", "all")]), "Treering").await?;
        let mut recorded_from_ms = HashMap::new();
        let mut alerting_from_ms = HashMap::new();
        for Output { record, alert, first_ms } in reply.data.outputs {
            let entry = match alert.is_empty() {
                true => recorded_from_ms.entry(record),
                false => alerting_from_ms.entry(alert),
            };
            let from_ms = entry.or_insert(first_ms);
            *from_ms = first_ms.min(*from_ms);
        }
        let (left_out, differences) = Default::default();
        Ok(Self { source, target, recorded_from_ms, alerting_from_ms, left_out, differences })
    }

    /// Returns those of a metric's samples that senders gave, or that are older than the target's rule.
    pub async fn leave_out(
        &self,
        name: &str,
        all: Vec<Bytes>,
        window: Window,
    ) -> Result<Vec<Bytes>> {
        let is_of_alerts = ALERT_METRICS.contains(&name);
        let recorded_from_ms = self.recorded_from_ms.get(name).filter(|&&ms| ms <= window.last_ms);
        if !is_of_alerts && recorded_from_ms.is_none() {
            return Ok(all);
        }
        let mut kept = Vec::new();
        let mut later = Stored::default();
        for encoded in all {
            let mut series = Series::decode(encoded)?;
            let from_ms = match labels_of(&series)?.get("alertname").filter(|_| is_of_alerts) {
                Some(alert) => self.alerting_from_ms.get(alert),
                None => recorded_from_ms,
            };
            let earlier = series.take_until(from_ms.map_or(i64::MAX, |ms| ms - 1));
            if earlier.millis().next().is_some() {
                kept.push(earlier.encode_to_vec().into());
            }
            later.add_samples(&[series.encode_to_vec().into()])?;
        }
        let names = BTreeSet::from([name.to_owned()]);
        if let Some(&from_ms) = recorded_from_ms {
            let times = Window { first_ms: window.first_ms.max(from_ms), ..window };
            let of_senders = read_stored(self.source, Wanted::OfSenders, &names, times).await?;
            later.remove_all(&of_senders)?;
            kept.extend(of_senders);
        }
        self.left_out.update(|count| count + later.millis().count());

        let revised_from_ms = if is_of_alerts { i64::MAX } else { now().millis() - REVISED_FOR_MS };
        if later.millis().any(|millis| millis < revised_from_ms) {
            let held = read_stored(self.target, Wanted::All, &names, window).await;
            later.remove_all(&held.context(UNREAD_TARGET)?)?;
            let differing = || later.millis().filter(|&millis| millis < revised_from_ms);
            if let Some((first_ms, last_ms)) = differing().min().zip(differing().max()) {
                self.differences.borrow_mut().push(format!(
                    "{} of them, of {name} from {} to {}, differ from its own, which it does not revise",
                    differing().count(),
                    show_millis(first_ms),
                    show_millis(last_ms)
                ));
            }
        }
        Ok(kept)
    }

    pub fn omissions(&self) -> Vec<String> {
        let count = self.left_out.get();
        let total = format!(
            "left out {count} samples of rules that --url ran itself, or had removed, at their times"
        );
        (count > 0).then_some(total).into_iter().chain(self.differences.take()).collect()
    }
}
