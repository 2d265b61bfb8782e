//! Series, label names and label values.

use axum::extract::Path;
use serde::de::DeserializeOwned;
use treering_core::{Labels, Result};
use treering_eval::json::{push_labels, push_list, push_string};

use super::{
    Call, invalid,
    reply::{Failure, Reply},
};
use crate::{
    scan::{Lookup, Task, union},
    syntax::{costly_patterns, parse_selector},
};

/// Each selector is a separate search of the index.
const MAX_SELECTORS: usize = 256;

pub(super) async fn series(call: Call) -> Result<Reply, Failure> {
    if call.params.all("match[]").next().is_none() {
        return Err(invalid("match[]", "no match[] parameter provided").into());
    }
    call.list(Task::Series, |out, labels: Labels| push_labels(out, labels.iter())).await
}

pub(super) async fn names(call: Call) -> Result<Reply, Failure> {
    call.list(|lookup| Task::Labels(None, lookup), |out, name: String| push_string(out, &name))
        .await
}

pub(super) async fn values(Path(name): Path<String>, call: Call) -> Result<Reply, Failure> {
    let task = |lookup| Task::Labels(Some(unescape(&name).unwrap_or(name)), lookup);
    call.list(task, |out, value: String| push_string(out, &value)).await
}

impl Call {
    async fn list<T: Ord + DeserializeOwned>(
        &self,
        task: impl FnOnce(Lookup) -> Task,
        push: impl FnMut(&mut String, T),
    ) -> Result<Reply, Failure> {
        let (lookup, limit) = (self.lookup()?, self.limit()?);
        let fetched = lookup.limit;
        let mut items = union(task(lookup).scatter(&*self.backend, &self.query).await?, fetched);
        let mut reply = Reply::new();
        reply.truncate(&mut items, limit);
        push_list(&mut reply.body, ["[", "]"], items, push);
        Ok(reply)
    }

    fn lookup(&self) -> Result<Lookup> {
        let refuse = |cause: &str| Err(invalid("match[]", cause));
        let mut selectors = Vec::new();
        for text in self.params.all("match[]") {
            let matchers =
                parse_selector(text, self.query.limits()).map_err(|e| invalid("match[]", e))?;
            if matchers.iter().all(|matcher| matcher.matches("")) {
                return refuse("match[] must contain at least one non-empty matcher");
            } else if selectors.len() == MAX_SELECTORS {
                return refuse(&format!("the limit is {MAX_SELECTORS} selectors"));
            }
            selectors.push(matchers);
            let costly = selectors.iter().flatten().filter(|matcher| matcher.is_costly());
            costly_patterns(costly.count()).map_err(|cause| invalid("match[]", cause))?;
        }
        if selectors.is_empty() {
            selectors.push(Vec::new());
        }
        // One more than the limit shows whether the list was cut.
        Ok(Lookup { selectors, time: self.time_range()?, limit: self.limit()?.saturating_add(1) })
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
