//! Finds the recording rules that read what a deletion is about to take. No query can tell afterwards.
//!
//! Their recorded samples must stay as they are (`removals`), while late records go on revising
//! all other rules. A rule or a record that arrives meanwhile counts as having come after the deletion.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};
use treering_core::{
    Error, Labels, METRIC_NAME, Matcher, Query, Result, Signal, TENANT_LABEL, Tenant, Timestamp,
    policy::Deletion,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{WATCHED_FOR_MS, backfilled_for_ms, removals::may_share};
use crate::{
    Ruler,
    catalog::Stored,
    group::Language,
    lines::to_json,
    rule::{Rule, Selection},
    yields::may_pass,
};

/// A deletion must go ahead even if queries fail.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const MAX_LISTED: usize = 1000;
const LOOK_UPS_AT_ONCE: usize = 16;

/// An id that all rules with one expression and the same selectors share. Part of the storage format.
fn reader_id(rule: &Rule) -> u32 {
    xxh3_64(to_json(&(&rule.expr, &rule.group_selectors)).as_bytes()) as u32
}

/// The ids by which a deletion may name a rule. One of 0.6.0 names its expression alone.
pub fn reader_ids(rule: &Rule) -> [u32; 2] {
    [reader_id(rule), xxh3_64(rule.expr.as_bytes()) as u32]
}

/// The rules whose past a deletion freezes: those that read its records, or of which that is not known.
pub struct Readers {
    /// For [`Deletion::readers`].
    pub ids: Option<BTreeSet<u32>>,
    /// The reading rules of the deletion's tenant, each as `namespace/group/metric`.
    pub names: BTreeSet<String>,
}

/// The present and former rules with one [`reader_id`], whose selectors do not rule out the deletion.
struct Candidate {
    rule: Rule,
    selection: Selection,
    /// No earlier time is revised.
    first_ms: i64,
    names: BTreeSet<String>,
}

impl Ruler {
    /// Takes half a minute at most, and never fails.
    pub async fn readers_of(self: &Arc<Self>, tenant: &Tenant, deletion: &Deletion) -> Readers {
        let deadline = Instant::now() + PATIENCE;
        let knows_all =
            timeout_at(deadline, persist(|| self.catalog.check_and_finish())).await == Ok(Ok(()));
        let deletion = Arc::new(deletion.clone());
        let find = {
            let groups = self.catalog.with_deleted(|_| true);
            let now_ms = self.now_millis();
            let tenant = tenant.clone();
            let deletion = deletion.clone();
            move || candidates(&groups, &tenant, &deletion, now_ms)
        };
        let Ok(candidates) = tokio::task::spawn_blocking(find).await else {
            return Readers { ids: None, names: BTreeSet::new() };
        };
        let mut spared = BTreeSet::new();
        if knows_all && !candidates.is_empty() {
            let search = self.find_spared(tenant, &deletion, &candidates, &mut spared);
            _ = timeout_at(deadline, search).await;
        }
        let mut frozen = Vec::from_iter(candidates.iter().enumerate());
        let unspared = |(place, _): &(usize, _)| !spared.contains(place);
        let ids = frozen
            .iter()
            .copied()
            .filter(unspared)
            .map(|(_, candidate)| reader_id(&candidate.rule));
        let ids = Some(BTreeSet::from_iter(ids)).filter(|_| knows_all);
        if ids.is_some() {
            frozen.retain(unspared);
        }
        Readers {
            ids,
            names: frozen.iter().flat_map(|(_, candidate)| candidate.names.clone()).collect(),
        }
    }

    /// Adds the place of each candidate that is shown to read none of the records.
    async fn find_spared(
        self: &Arc<Self>,
        tenant: &Tenant,
        deletion: &Arc<Deletion>,
        candidates: &[Arc<Candidate>],
        spared: &mut BTreeSet<usize>,
    ) {
        let listed = deletion.clone();
        let taken =
            self.query(tenant, async move |ruler, query| list(&ruler, &query, &listed).await);
        let taken = taken.await.unwrap_or_else(|_| vec![Labels::default()]);
        let mut look_ups = Vec::new();
        // Across tenants, such a label is not the one that is stored.
        let is_plain = |(_, other): &(_, &Arc<Candidate>)| !other.rule.expr.contains(TENANT_LABEL);
        for (place, candidate) in candidates.iter().enumerate().filter(is_plain) {
            tokio::task::yield_now().await;
            // A label that is absent proves nothing, since a list hides some, such as those of replicas.
            let may_read =
                |labels| candidate.selection.may_have(|selector| may_pass(selector, labels));
            if !taken.iter().any(may_read) {
                spared.insert(place);
                continue;
            }
            let look_up = persist(move || {
                let candidate = candidate.clone();
                let deletion = deletion.clone();
                self.query(tenant, async move |ruler, query| {
                    candidate.reads(&ruler, &query, &deletion).await
                })
            });
            look_ups.push(async move { (look_up.await == Ok(false)).then_some(place) });
        }
        let mut answers = stream::iter(look_ups).buffer_unordered(LOOK_UPS_AT_ONCE);
        while let Some(place) = answers.next().await {
            spared.extend(place);
        }
    }
}

/// Tries again for as long as the failure may pass.
async fn persist<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    loop {
        match attempt().await {
            Err(error) if error.is_transient() => sleep(RETRY_AFTER).await,
            outcome => return outcome,
        }
    }
}

fn candidates(
    groups: &[Arc<Stored>],
    tenant: &Tenant,
    deletion: &Deletion,
    now_ms: i64,
) -> Vec<Arc<Candidate>> {
    let language = match deletion.signal {
        Some(Signal::Metrics) => Language::Promql,
        Some(Signal::Logs) => Language::Logql,
        Some(Signal::Traces) | None => return Vec::new(),
    };
    let mut by_input = BTreeMap::new();
    for stored in groups.iter().filter(|stored| stored.key.language == language) {
        let key = &stored.key;
        let revised_ms = WATCHED_FOR_MS.max(backfilled_for_ms(stored));
        for group in stored.former.iter().map(|former| &former.group).chain([&stored.group]) {
            let sources = group.sources().ok().flatten().unwrap_or_else(|| key.tenant.clone());
            if !sources.members().any(|source| source == *tenant) {
                continue;
            }
            for definition in group.rules.iter().filter(|rule| !rule.record.is_empty()) {
                let Ok(rule) = Rule::new(language, group, definition) else { continue };
                let selection = rule.selection();
                let shares = |subject| selection.may_have(|selector| may_share(subject, selector));
                if !deletion.subjects.iter().any(|subject| shares(subject)) {
                    continue;
                }
                let name = format!("{}/{}/{}", key.namespace, key.name, rule.name);
                let candidate =
                    by_input.entry((rule.expr.clone(), group.selectors.texts())).or_insert_with(
                        || Candidate { rule, selection, first_ms: now_ms, names: BTreeSet::new() },
                    );
                candidate.first_ms =
                    candidate.first_ms.min(now_ms - revised_ms - group.query_offset_ms());
                candidate.names.extend((key.tenant == *tenant).then_some(name));
            }
        }
    }
    by_input.into_values().map(Arc::new).collect()
}

/// Some labels of each series or stream that the deletion takes, which spare most rules a look-up.
async fn list(ruler: &Ruler, query: &Query, deletion: &Deletion) -> Result<Vec<Labels>> {
    let backend = &*ruler.config.backend;
    let time = deletion.time;
    let selectors = || deletion.subjects.iter().map(|subject| subject.matchers.clone()).collect();
    let mut all = match deletion.signal {
        Some(Signal::Logs) => {
            Vec::from_iter(treering_logql::streams_of(backend, query, selectors(), time).await?)
        }
        _ => treering_promql::series_of(backend, query, selectors(), time, MAX_LISTED + 1).await?,
    };
    if all.len() > MAX_LISTED && deletion.signal == Some(Signal::Metrics) {
        let names =
            treering_promql::metric_names(backend, query, selectors(), time, MAX_LISTED + 1)
                .await?;
        all = names.iter().map(|name| Labels::from_sorted([(METRIC_NAME, name)])).collect();
    }
    (all.len() <= MAX_LISTED).then_some(all).ok_or_else(|| Error::Limit("too many to list".into()))
}

impl Candidate {
    /// Asks for one record that passes both the rule and the deletion.
    async fn reads(&self, ruler: &Ruler, query: &Query, deletion: &Deletion) -> Result<bool> {
        let backend = &*ruler.config.backend;
        let query = &self.selection.confine(query)?;
        if self.rule.language == Language::Logql {
            let first = Timestamp::from_millis(self.first_ms);
            let text = &self.rule.expr;
            return treering_logql::reads_lines_of(backend, query, text, first, deletion).await;
        }
        let mut both = Vec::new();
        for subject in &deletion.subjects {
            let joined = |selector: &Vec<Matcher>| [&selector[..], &subject.matchers].concat();
            both.extend(self.selection.selectors.iter().map(joined));
        }
        Ok(!treering_promql::series_of(backend, query, both, deletion.time, 1).await?.is_empty())
    }
}
