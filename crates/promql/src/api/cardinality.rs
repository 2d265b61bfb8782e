//! Mimir's cardinality API: which labels have the most values, and which values the most series.

use std::cmp::Reverse;

use axum::response::Response;
use itertools::Itertools;
use serde_json::json;
use treering_core::{Matcher, Result, TimeRange, Timestamp};
use treering_eval::http::json_reply;

use super::{
    Call, invalid,
    reply::Failure,
    tsdb::{ACTIVE_MS, count},
};
use crate::scan::{Cardinality, Lookup};

/// Both as in Mimir.
const DEFAULT_LIMIT: usize = 20;
const MAX_LIMIT: usize = 500;

pub(super) async fn names(call: Call) -> Result<Response, Failure> {
    let Asked { matchers, limit } = Asked::by(&call)?;
    let counts = count_active(&call, matchers).await?;
    let each = counts.0.iter().map(|(name, values)| (Reverse(values.len()), name));
    let largest = each
        .k_smallest(limit)
        .map(|(Reverse(values), name)| json!({"label_name": name, "label_values_count": values}));
    let reply = json!({
        "label_values_count_total": counts.pairs().count(),
        "label_names_count": counts.0.len(),
        "cardinality": Vec::from_iter(largest),
    });
    Ok(json_reply(reply.to_string()))
}

pub(super) async fn values(call: Call) -> Result<Response, Failure> {
    let Asked { matchers, limit } = Asked::by(&call)?;
    let names = Vec::from_iter(call.params.all("label_names[]").unique());
    if names.is_empty() {
        return Err(invalid("label_names[]", "give at least one").into());
    }
    let is_narrowed = !matchers.is_empty();
    let counts = count_active(&call, matchers).await?;
    // Mimir's total is the tenant's, whatever the selector.
    let total =
        if is_narrowed { count_active(&call, Vec::new()).await?.series() } else { counts.series() };
    let labels = names.into_iter().filter_map(|name| {
        let values = counts.0.get(name)?;
        Some((Reverse(values.values().sum::<u64>()), name, values))
    });
    let labels = labels.sorted_by_key(|&(series, name, _)| (series, name));
    let labels = labels.map(|(Reverse(series), name, values)| {
        let each = values.iter().map(|(value, &series)| (Reverse(series), value));
        let largest = each
            .k_smallest(limit)
            .map(|(Reverse(series), value)| json!({"label_value": value, "series_count": series}));
        json!({
            "label_name": name,
            "label_values_count": values.len(),
            "series_count": series,
            "cardinality": Vec::from_iter(largest),
        })
    });
    let reply = json!({"series_count_total": total, "labels": Vec::from_iter(labels)});
    Ok(json_reply(reply.to_string()))
}

/// The parameters that both paths take.
struct Asked {
    matchers: Vec<Matcher>,
    limit: usize,
}

impl Asked {
    fn by(call: &Call) -> Result<Self> {
        let Call { params, query, .. } = call;
        if !matches!(params.get("count_method"), None | Some("inmemory" | "active")) {
            return Err(invalid("count_method", "it must be inmemory or active"));
        }
        let limit = params.number("limit")?.unwrap_or(DEFAULT_LIMIT);
        if limit > MAX_LIMIT {
            return Err(invalid("limit", format!("it may be at most {MAX_LIMIT}")));
        }
        if params.all("selector").count() > 1 {
            return Err(invalid("selector", "give at most one"));
        }
        let matchers = params.get("selector").map(|text| crate::selector(text, query.limits()));
        let matchers = matchers.transpose().map_err(|error| invalid("selector", error))?;
        Ok(Self { matchers: matchers.unwrap_or_default(), limit })
    }
}

async fn count_active(call: &Call, matchers: Vec<Matcher>) -> Result<Cardinality> {
    let end = call.backend.now();
    let time = TimeRange::inclusive(Timestamp::from_millis(end.millis() - ACTIVE_MS), end);
    count(call, Lookup { selectors: vec![matchers], time, limit: usize::MAX }).await
}
