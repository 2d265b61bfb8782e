//! Leaves out what another Treering's rules gave, from the time at which the target got those rules.
//!
//! A copy would be a sender's sample, which hides the rule's own and is never revised. And a source that
//! has lost its senders goes on running its rules over nothing.
//!
//! The target soon forgets a rule that it has lost. But each series that a rule recorded says when that began.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeSet, HashMap},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use reqwest::Method;
use serde::Deserialize;
use treering_core::METRIC_NAME;
use treering_eval::http::now;
use treering_segments::recorded::{RECORDED_BY, Recorder};

use super::{
    READS_AT_ONCE, Series, Wanted, read_stored,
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
    /// The metrics that it has recorded by a rule of an early release, which stored no start.
    undated: BTreeSet<String>,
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
        let mut undated = BTreeSet::new();
        let names = values_of_recorded(target, METRIC_NAME, "", None).await?;
        let lookups = stream::iter(&names).map(|name| recorders(target, name, None));
        let all: Vec<_> = lookups.buffered(READS_AT_ONCE).try_collect().await?;
        for (name, recorders) in names.iter().zip(all) {
            for recorder in recorders {
                let Some(first_ms) = recorder.known_first_ms() else {
                    undated.insert(name.clone());
                    continue;
                };
                let from_ms = recorded_from_ms.entry(name.clone()).or_insert(first_ms);
                *from_ms = first_ms.min(*from_ms);
            }
        }
        let (left_out, differences) = Default::default();
        Ok(Self {
            source,
            target,
            recorded_from_ms,
            undated,
            alerting_from_ms,
            left_out,
            differences,
        })
    }

    /// When the target began to record a metric, if that was by a window's end.
    async fn recorded_from_ms(&self, name: &str, window: Window) -> Result<Option<i64>> {
        let from_ms = self.recorded_from_ms.get(name).copied();
        if self.undated.contains(name) && from_ms.is_none_or(|ms| ms > window.first_ms) {
            let so_far = recorders(self.target, name, Some(window.last_ms)).await;
            if so_far.context(UNREAD_TARGET)?.iter().any(|it| it.known_first_ms().is_none()) {
                return Ok(Some(window.first_ms));
            }
        }
        Ok(from_ms.filter(|&ms| ms <= window.last_ms))
    }

    /// Returns those of a metric's samples that senders gave, or that are older than the target's rule.
    pub async fn leave_out(
        &self,
        name: &str,
        all: Vec<Bytes>,
        window: Window,
    ) -> Result<Vec<Bytes>> {
        let is_of_alerts = ALERT_METRICS.contains(&name);
        let recorded_from_ms = self.recorded_from_ms(name, window).await?;
        if !is_of_alerts && recorded_from_ms.is_none() {
            return Ok(all);
        }
        let mut kept = Vec::new();
        let mut later = Stored::default();
        for encoded in all {
            let mut series = Series::decode(encoded)?;
            let from_ms = match labels_of(&series)?.get("alertname").filter(|_| is_of_alerts) {
                Some(alert) => self.alerting_from_ms.get(alert).copied(),
                None => recorded_from_ms,
            };
            let earlier = series.take_until(from_ms.map_or(i64::MAX, |ms| ms - 1));
            if earlier.millis().next().is_some() {
                kept.push(earlier.encode_to_vec().into());
            }
            later.add_samples(&[series.encode_to_vec().into()])?;
        }
        let names = BTreeSet::from([name.to_owned()]);
        if let Some(from_ms) = recorded_from_ms {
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

/// The rules of which a Treering has series of a metric, from all times or up to one.
async fn recorders(node: &Source, name: &str, last_ms: Option<i64>) -> Result<Vec<Recorder>> {
    let named = format!("{METRIC_NAME}={}", serde_json::to_string(name)?);
    let values = values_of_recorded(node, RECORDED_BY, &named, last_ms).await?;
    Ok(values.iter().filter_map(|text| text.parse().ok()).collect())
}

/// A label's values among the recorded series that pass some more matchers.
async fn values_of_recorded(
    node: &Source,
    label: &str,
    matchers: &str,
    last_ms: Option<i64>,
) -> Result<Vec<String>> {
    #[derive(Deserialize)]
    struct Reply {
        data: Vec<String>,
    }
    let request = node.request(Method::GET, &format!("/api/v1/label/{label}/values"))?;
    let selector = format!(r#"{{{RECORDED_BY}!="",{matchers}}}"#);
    let request = request.query(&[("match[]", &*selector), ("start", "0")]);
    let request = request.query(last_ms.map(|ms| ("end", ms / 1000 + 1)).as_slice());
    ask_json(request, "Treering").await.map(|reply: Reply| reply.data)
}
