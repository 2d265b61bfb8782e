//! The look-ups of stream labels: `labels`, `label/…/values`, `series` and `detected_labels`.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde_json::json;
use treering_core::{Labels, Result};
use treering_eval::json::{push_labels, push_list};

use super::Request;
use crate::{
    syntax,
    worker::{Shape, Streams},
};

/// Labels that are listed even if their values look like ids.
const ALWAYS_DETECTED: [&str; 4] = ["cluster", "namespace", "instance", "pod"];

async fn find(request: &Request, shape: Shape) -> Result<BTreeSet<Labels>> {
    let selectors = vec![request.matchers()?];
    Streams { selectors, time: request.time()?, shape }.fetch(request.source()).await
}

pub async fn names(request: Request) -> Result<String> {
    let found = find(&request, Shape::Names).await?;
    let names: Vec<_> = found.iter().flat_map(Labels::iter).map(|(name, _)| name).collect();
    Ok(json!({"status": "success", "data": names}).to_string())
}

pub async fn values(request: Request) -> Result<String> {
    let found = find(&request, Shape::Label(request.name.clone())).await?;
    let values: Vec<_> = found.iter().flat_map(Labels::iter).map(|(_, value)| value).collect();
    Ok(json!({"status": "success", "data": values}).to_string())
}

pub async fn series(request: Request) -> Result<String> {
    let texts = request.params.all("match[]").chain(request.params.all("match")).unique();
    let parse = |text: &str| syntax::parse_matchers(text, request.query.limits());
    let mut selectors =
        treering_core::parse_selectors(texts.filter(|text| !text.is_empty()), parse)?;
    if selectors.is_empty() {
        selectors.push(Vec::new());
    }
    let task = Streams { selectors, time: request.time()?, shape: Shape::Whole };
    let found = task.fetch(request.source()).await?;
    let mut out = String::new();
    push_list(&mut out, [r#"{"status":"success","data":["#, "]}"], &found, |out, labels| {
        push_labels(out, labels.iter());
    });
    Ok(out)
}

/// The labels that are worth breaking logs down by, which those that only hold ids are not.
pub async fn detected(request: Request) -> Result<String> {
    let found = find(&request, Shape::Labels).await?;
    let by_name = found.iter().flat_map(Labels::iter).into_group_map();
    let useful = by_name.into_iter().sorted().filter(|(name, values)| {
        let is_flag = values.iter().all(|value| matches!(*value, "0" | "1"));
        ALWAYS_DETECTED.contains(name) || is_flag || !values.iter().copied().all(is_id)
    });
    let labels = useful.map(|(name, values)| json!({"label": name, "cardinality": values.len()}));
    Ok(json!({"detectedLabels": labels.collect_vec()}).to_string())
}

/// A number or a UUID.
fn is_id(value: &str) -> bool {
    let digits = || value.bytes().filter(|&byte| byte != b'-');
    value.parse::<f64>().is_ok()
        || (digits().count() == 32 && digits().all(|b| b.is_ascii_hexdigit()))
}
