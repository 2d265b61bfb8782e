//! Series, label names and label values.

use axum::extract::Path;
use serde::de::DeserializeOwned;
use treering_core::{Labels, METRIC_NAME, Matcher, Query, Result, TimeRange, parse_selectors};
use treering_engine::Backend;
use treering_eval::json::{labels_json_bytes, push_labels, push_list, push_string};
use treering_metrics::REPLICA_LIST_LABEL;

use super::{
    Call, invalid,
    reply::{Failure, Reply},
};
use crate::{
    replica_list,
    scan::{Lookup, Task, union},
    values::label_bytes,
};

/// Each selector is a separate search of the index.
pub(super) const MAX_SELECTORS: usize = 256;

pub(super) async fn series(call: Call) -> Result<Reply, Failure> {
    if call.params.all("match[]").next().is_none() {
        return Err(invalid("match[]", "no match[] parameter provided").into());
    }
    call.list(Task::Series, |all: &mut Vec<Labels>| replica_list::hide(all, |labels| labels)).await
}

pub(super) async fn names(call: Call) -> Result<Reply, Failure> {
    let hide_list = |all: &mut Vec<String>| all.retain(|name| name != REPLICA_LIST_LABEL);
    call.list(|lookup| Task::Labels(None, lookup), hide_list).await
}

pub(super) async fn values(Path(name): Path<String>, call: Call) -> Result<Reply, Failure> {
    let name = unescape(&name).unwrap_or(name);
    call.list::<String>(|lookup| Task::Labels(Some(name), lookup), |_| {}).await
}

/// The first names of the series that pass any of the selectors.
pub async fn metric_names(
    backend: &dyn Backend,
    query: &Query,
    selectors: Vec<Vec<Matcher>>,
    time: TimeRange,
    limit: usize,
) -> Result<Vec<String>> {
    let task = Task::Labels(Some(METRIC_NAME.into()), Lookup { selectors, time, limit });
    gather(backend, query, task, limit).await
}

/// The first of those series.
pub async fn series_of(
    backend: &dyn Backend,
    query: &Query,
    selectors: Vec<Vec<Matcher>>,
    time: TimeRange,
    limit: usize,
) -> Result<Vec<Labels>> {
    gather(backend, query, Task::Series(Lookup { selectors, time, limit }), limit).await
}

async fn gather<T: Item>(
    backend: &dyn Backend,
    query: &Query,
    task: Task,
    limit: usize,
) -> Result<Vec<T>> {
    // An item has a place in its shard's list, and in their union.
    let weigh =
        |all: &mut Vec<T>| all.iter().map(|item| 2 * size_of::<T>() + item.heap_bytes()).sum();
    Ok(union(task.scatter(backend, query, weigh).await?, limit))
}

/// What a look-up lists.
trait Item: Ord + DeserializeOwned {
    fn heap_bytes(&self) -> usize;
    fn json_bytes(&self) -> usize;
    fn push(out: &mut String, item: Self);
}

impl Item for Labels {
    fn heap_bytes(&self) -> usize {
        label_bytes(self)
    }

    fn json_bytes(&self) -> usize {
        labels_json_bytes(self)
    }

    fn push(out: &mut String, labels: Self) {
        push_labels(out, labels.iter());
    }
}

impl Item for String {
    fn heap_bytes(&self) -> usize {
        self.len().next_multiple_of(16)
    }

    fn json_bytes(&self) -> usize {
        self.len() + 2
    }

    fn push(out: &mut String, text: Self) {
        push_string(out, &text);
    }
}

impl Call {
    async fn list<T: Item>(
        &self,
        task: impl FnOnce(Lookup) -> Task,
        hide_replica_list: fn(&mut Vec<T>),
    ) -> Result<Reply, Failure> {
        let lookup = self.lookup()?;
        let limit = self.limit()?;
        let fetched = lookup.limit;
        let shows_list = replica_list::is_asked_for(lookup.selectors.iter().flatten());
        let mut items = gather(&*self.backend, &self.query, task(lookup), fetched).await?;
        let mut reply = Reply::new();
        if !shows_list {
            hide_replica_list(&mut items);
        }
        reply.truncate(&mut items, limit);
        reply.reserve(&self.query, items.iter().map(|item| item.json_bytes() + 1).sum())?;
        push_list(&mut reply.body, ["[", "]"], items, T::push);
        Ok(reply)
    }

    pub(super) fn lookup(&self) -> Result<Lookup> {
        let refuse = |cause: &str| Err(invalid("match[]", cause));
        if self.params.all("match[]").count() > MAX_SELECTORS {
            return refuse(&format!("the limit is {MAX_SELECTORS} selectors"));
        }
        let parse = |text: &str| crate::selector(text, self.query.limits());
        let mut selectors = parse_selectors(self.params.all("match[]"), parse)
            .map_err(|error| invalid("match[]", error))?;
        if selectors.iter().any(|selector| selector.iter().all(|matcher| matcher.matches(""))) {
            return refuse("match[] must contain at least one non-empty matcher");
        }
        if selectors.is_empty() {
            selectors.push(Vec::new());
        }
        // One more than the limit shows whether the list was cut, and one name may be hidden.
        Ok(Lookup { selectors, time: self.time_range()?, limit: self.limit()?.saturating_add(2) })
    }
}

/// Reads a UTF-8 name that was escaped for a path: `U__a_2e_b__c` is `a.b_c`.
fn unescape(name: &str) -> Option<String> {
    let mut pieces = name.strip_prefix("U__")?.split('_');
    let mut plain = String::from(pieces.next()?);
    while let Some(code) = pieces.next() {
        plain.push(if code.is_empty() {
            '_'
        } else {
            char::from_u32(u32::from_str_radix(code, 16).ok()?)?
        });
        plain.push_str(pieces.next()?);
    }
    Some(plain)
}
