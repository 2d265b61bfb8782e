//! Copies the OTLP deltas of another Treering, so that each counts once.
//!
//! A delta is known by its claim, and not by its series, millisecond or value. So it is sent with
//! that claim, which the target settles as it does a sender's.

mod plan;
mod stored;
mod wire;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, HashMap},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use plan::{Plan, Terms};
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde_json::Value;
use stored::Stored;
use treering_core::{Labels, METRIC_NAME, relabel::Relabel};
use treering_ingest::claims_for;
pub use wire::has_deltas;

use super::{NOT_PROMETHEUS, Prometheus};
use crate::{
    Source, Window, show_millis,
    source::{UNREAD_TARGET, ask_json, body, reach},
};

/// A cluster stores a delta up to this much earlier, if its own millisecond is taken.
const REACH_MS: i64 = 1024;
const IF_SENT_LATER: &str = "One may count again if its sender has yet to send it to --url";

#[derive(Clone)]
pub struct Deltas<'a> {
    source: &'a Source,
    terms: Terms,
    /// From this millisecond on, every delta of the source has a claim for its stored series.
    claimed_from: i64,
    /// The metrics that its metadata shows to have no deltas.
    typed: BTreeSet<String>,
    /// The metric of each relabelled series that may have deltas without claims, in the current window.
    merging: RefCell<HashMap<Labels, String>>,
}

impl<'a> Deltas<'a> {
    pub async fn new(source: &'a Source) -> Result<Self> {
        let claimed_from = comparable_from(source).await?;
        if !rules_of(source).await?.is_empty() {
            eprintln!("note: the source relabels samples. {IF_SENT_LATER}");
        }
        let mut terms = Terms { rules: Vec::new(), comparable_from: claimed_from };
        if let Some(target) = source.target() {
            terms.rules = rules_of(target).await.context(UNREAD_TARGET)?;
            terms.comparable_from =
                comparable_from(target).await.context(UNREAD_TARGET)?.max(claimed_from);
        }
        let typed = if terms.rules.is_empty() { BTreeSet::new() } else { typed(source).await? };
        Ok(Self { source, terms, claimed_from, typed, merging: RefCell::default() })
    }

    pub fn end_window(&self) {
        self.merging.take();
    }

    /// Returns what to send for a metric's series, and whether that is exact. If not, it has said why.
    pub async fn plan(
        &self,
        name: &str,
        series: Vec<Bytes>,
        window @ Window { first_ms, last_ms }: Window,
    ) -> Result<(Vec<Bytes>, bool)> {
        // Samples this far outside a window can decide which of those inside it are copies.
        let around = (first_ms - 2 * REACH_MS, last_ms + 2 * REACH_MS);
        let (mut source, mut target) = (Stored::default(), Stored::default());
        let bare = Labels::from_sorted([(METRIC_NAME, name)]);
        source.add_claims(read(self.source, true, &claims_for(&bare, &bare), around).await?)?;
        let is_plain = first_ms >= self.claimed_from || self.typed.contains(name);
        if source.claims.is_empty() && is_plain {
            return Ok((series, true));
        }
        source.add_samples(&series)?;
        if let Some(node) = self.source.target() {
            self.read_target(node, &source, &mut target, around).await.context(UNREAD_TARGET)?;
        }
        if !target.series.is_empty() {
            for margin in [(around.0, first_ms - 1), (last_ms + 1, around.1)] {
                source.add_samples(&read(self.source, false, [&bare], margin).await?)?;
            }
        }
        let plan = Plan::new(&source, &target, &self.terms, first_ms..=last_ms);
        let is_exact = self.report(name, &plan, window);
        Ok((plan.series, is_exact))
    }

    /// Reads the metrics that have, or will get, the source's series, if any of them has deltas.
    async fn read_target(
        &self,
        node: &Source,
        source: &Stored,
        target: &mut Stored,
        around: (i64, i64),
    ) -> Result<()> {
        let (mut homes, mut claims) = (Vec::new(), Vec::new());
        for labels in source.series.keys() {
            for home in self.terms.relabelled(labels).into_iter().chain([labels.clone()]) {
                claims.extend(claims_for(labels, &home));
                homes.push(home);
            }
        }
        if source.claims.is_empty() && read(node, true, &claims, around).await?.is_empty() {
            return Ok(());
        }
        // A claim is stored before its delta, so in this order no delta seems to lack one.
        target.add_samples(&read(node, false, &homes, around).await?)?;
        target.add_claims(read(node, true, &claims, around).await?)
    }

    fn report(&self, name: &str, plan: &Plan, window: Window) -> bool {
        let (from, mut merging) = (show_millis(window.first_ms), self.merging.borrow_mut());
        let mut may_merge = plan.may_merge;
        for home in &plan.unclaimed {
            may_merge |= merging.insert(home.clone(), name.into()).is_some_and(|own| own != name);
        }
        if may_merge {
            eprintln!(
                "the tenant's relabelling merges samples of {name} that 0.5.0 or earlier stored, \
                 from {from}: if they are OTLP deltas, only the first of each millisecond counts"
            );
        }
        if plan.in_doubt > 0 {
            eprintln!(
                "left out {} samples of {name}, from {from}: --url has equal OTLP deltas that may \
                 be the same ones, and 0.5.0 or earlier did not store enough to tell",
                plan.in_doubt
            );
        }
        if plan.moves_by_guess {
            eprintln!(
                "note: deltas of {name} had to move to other milliseconds, from {from}. {IF_SENT_LATER}"
            );
        }
        !may_merge && plan.in_doubt == 0
    }
}

/// Reads all samples, or all claims, with the metric names of these labels.
async fn read<'a>(
    node: &Source,
    reads_claims: bool,
    named: impl IntoIterator<Item = &'a Labels>,
    (first_ms, last_ms): (i64, i64),
) -> Result<Vec<Bytes>> {
    let keeps_replicas_apart = !reads_claims;
    let reader = Prometheus { reads_claims, keeps_replicas_apart, ..Prometheus::unasked(node) };
    let mut all = Vec::new();
    for name in BTreeSet::from_iter(named.into_iter().filter_map(|own| own.get(METRIC_NAME))) {
        all.extend(reader.read_metric(name, first_ms, last_ms).await?);
    }
    Ok(all)
}

/// The first millisecond of cluster version 4. Earlier deltas have other fingerprints.
async fn comparable_from(node: &Source) -> Result<i64> {
    let reply = reach(node.request(Method::GET, "/api/v1/status/claims")?).await?;
    if reply.status() == StatusCode::NOT_FOUND {
        return Ok(i64::MAX);
    }
    let status: Value = serde_json::from_slice(&body(reply).await?).context(NOT_PROMETHEUS)?;
    status["comparable_from_ms"].as_i64().context(NOT_PROMETHEUS)
}

async fn rules_of(node: &Source) -> Result<Vec<Relabel>> {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Limits {
        metric_relabel_configs: Option<Vec<Relabel>>,
        drop_labels: Option<Vec<String>>,
    }
    let reply = reach(node.request(Method::GET, "/api/v1/user_limits")?).await?;
    if reply.status() == StatusCode::NOT_FOUND {
        return Ok(Vec::new());
    }
    let own: Limits = serde_json::from_slice(&body(reply).await?).context(NOT_PROMETHEUS)?;
    let dropping = own.drop_labels.iter().flatten().map(|name| Relabel::dropping_label(name));
    let all = own.metric_relabel_configs.into_iter().flatten().map(Ok).chain(dropping);
    Ok(all.collect::<Result<_, _>>()?)
}

/// The metadata of deltas has no type.
async fn typed(node: &Source) -> Result<BTreeSet<String>> {
    #[derive(Deserialize)]
    struct Metadata {
        data: BTreeMap<String, Vec<Value>>,
    }
    let Metadata { data } =
        ask_json(node.request(Method::GET, "/api/v1/metadata")?, "Prometheus").await?;
    let (mut typed, mut untyped) = (BTreeSet::new(), BTreeSet::new());
    for (family, all) in &data {
        for own in all {
            let (names, suffixes) = match own["type"].as_str() {
                Some("unknown") => (&mut untyped, 4),
                Some("histogram" | "summary") => (&mut typed, 4),
                _ => (&mut typed, 1),
            };
            let suffixes = &["", "_bucket", "_count", "_sum"][..suffixes];
            names.extend(suffixes.iter().map(|suffix| format!("{family}{suffix}")));
        }
    }
    typed.insert("target_info".into());
    Ok(&typed - &untyped)
}
