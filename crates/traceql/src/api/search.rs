//! Tempo's search: TraceQL in `q`, or the older `tags`.

use treering_core::{Error, QueryLimits, Result};
use treering_eval::http::{Params, json_reply};

use super::{Reply, check_trace_limit, hits_json::HitsJson, options, search_time_range, usage};
use crate::{
    syntax::{self, AttributeScope, Comparison, Expr, Field, Intrinsic, SetOp, Stage},
    task::Querier,
    value::{KINDS, Literal, STATUS_ERROR, STATUSES, keyword_code},
};

const DEFAULT_TRACES: usize = 20;
const DEFAULT_SPANS_PER_SET: usize = 3;
const OWN_PARAMETERS: [&str; 8] =
    ["q", "tags", "minDuration", "maxDuration", "limit", "spss", "start", "end"];

pub async fn search(querier: Querier, params: Params) -> Reply {
    let pipeline = pipeline(&params, querier.query.limits())?;
    let limit = check_trace_limit(params.number("limit")?.unwrap_or(DEFAULT_TRACES))?;
    let spans_per_set = match params.number("spss")? {
        Some(0) => usize::MAX,
        spans => spans.unwrap_or(DEFAULT_SPANS_PER_SET),
    };
    let ids = querier.find(&pipeline, search_time_range(&params)?, limit).await?;
    let hits = querier.describe(pipeline, ids, spans_per_set).await?;
    let mut reply = HitsJson::new(&querier.query);
    reply.push_hits(&hits).await?;
    Ok(json_reply(reply.finish(usage(&querier))))
}

pub(super) fn pipeline(params: &Params, limits: &QueryLimits) -> Result<Vec<Stage>> {
    let mut pipeline = match (params.get("q"), params.get("tags")) {
        (Some(_), Some(_)) => {
            let cause = "invalid request: can't specify tags and q in the same query";
            return Err(Error::Invalid(cause.into()));
        }
        (Some(text), None) => {
            let root = options::parse_query(text, limits)?;
            if root.metrics.is_some() {
                let cause = "a metrics query goes to /api/metrics/query_range, not to /api/search";
                return Err(Error::Invalid(cause.into()));
            }
            root.pipeline
        }
        (None, Some(text)) => having_tags(parse_tags(text)?, limits)?,
        // The oldest form gives each tag as a parameter, and has no time range.
        (None, None) if params.get("start").or(params.get("end")).is_none() => {
            let tags = params.0.iter().filter(|(key, _)| !OWN_PARAMETERS.contains(&key.as_str()));
            having_tags(tags.cloned().collect(), limits)?
        }
        (None, None) => Vec::new(),
    };
    let bounds = duration_bounds(params, ["minDuration", "maxDuration"], Intrinsic::TraceDuration)?;
    pipeline.splice(..0, bounds.into_iter().map(Stage::Filter));
    Ok(pipeline)
}

/// The conditions that a least and a greatest duration make. 0 sets no bound.
pub fn duration_bounds(params: &Params, names: [&str; 2], of: Intrinsic) -> Result<Vec<Expr>> {
    let read = |name| params.read_as(name, treering_eval::times::GO_DURATION);
    let [min, max] = [read(names[0])?, read(names[1])?].map(|bound| bound.filter(|&n| n != 0));
    if min.zip(max).is_some_and(|(min, max)| max < min) {
        return Err(Error::Invalid(format!(
            "'{}' should be greater than '{}'",
            names[1], names[0]
        )));
    }
    let bounds = [(Comparison::GreaterOrEqual, min), (Comparison::LessOrEqual, max)].into_iter();
    Ok(bounds
        .filter_map(|(is, nanos)| Some(Expr::compare(of, is, Literal::Duration(nanos?))))
        .collect())
}

/// Reads `key=value key="a value"`.
fn parse_tags(text: &str) -> Result<Vec<(String, String)>> {
    let mut tags = Vec::new();
    let mut rest = text.trim_start();
    while !rest.is_empty() {
        let (key, tail) = rest.split_at(rest.find(['=', ' ']).unwrap_or(rest.len()));
        let tail = tail.strip_prefix('=').unwrap_or(tail);
        let (value, length) = if tail.starts_with('"') {
            syntax::quoted(tail)
                .map_err(|cause| Error::Invalid(format!("invalid tags: {cause}")))?
        } else {
            let length = tail.find(' ').unwrap_or(tail.len());
            (tail[..length].to_owned(), length)
        };
        tags.push((key.to_owned(), value));
        rest = tail[length..].trim_start();
    }
    Ok(tags)
}

pub fn check_tags_length(tags: &[(String, String)], limits: &QueryLimits) -> Result<()> {
    // Each tag becomes several comparisons, so it counts as more than its own bytes.
    const TAG_BYTES: usize = 128;
    let bytes: usize = tags.iter().map(|(key, value)| TAG_BYTES + key.len() + value.len()).sum();
    if bytes > limits.length_bytes {
        return Err(Error::Limit(format!("the tags take more than {} bytes", limits.length_bytes)));
    }
    Ok(())
}

/// A trace matches if each tag is on any of its spans.
fn having_tags(tags: Vec<(String, String)>, limits: &QueryLimits) -> Result<Vec<Stage>> {
    check_tags_length(&tags, limits)?;
    let filters = tags.iter().map(|(key, value)| tag_condition(key, value).map(Stage::Filter));
    let filters = filters.collect::<Result<Vec<_>>>()?;
    Ok(if filters.len() > 1 { vec![Stage::Join(SetOp::And, filters)] } else { filters })
}

/// The field that a tag of the older API names.
pub fn tag_field(key: &str) -> Field {
    match key {
        "name" => Intrinsic::Name.into(),
        "root.name" => Intrinsic::RootName.into(),
        "root.service.name" => Intrinsic::RootService.into(),
        "status.code" => Intrinsic::Status.into(),
        "kind" => Intrinsic::Kind.into(),
        _ => Field::Attribute(None, key.into()),
    }
}

/// The values other than text that a tag's value may stand for.
pub fn typed_readings(value: &str) -> Option<Literal> {
    let number = || value.parse().map(Literal::Int).or_else(|_| value.parse().map(Literal::Float));
    value.parse().map(Literal::Bool).ok().or_else(|| number().ok())
}

fn tag_condition(key: &str, value: &str) -> Result<Expr> {
    let is = |field: Field, literal| Expr::compare(field, Comparison::Equal, literal);
    let code = |names: &[&str]| {
        let unknown =
            || Error::Invalid(format!("invalid tags: {key} is one of {}", names.join(", ")));
        keyword_code(names, value).ok_or_else(unknown)
    };
    let fields = match tag_field(key) {
        field @ Field::Intrinsic(Intrinsic::Status) => {
            return Ok(is(field, Literal::Status(code(&STATUSES)?)));
        }
        field @ Field::Intrinsic(Intrinsic::Kind) => {
            return Ok(is(field, Literal::Kind(code(&KINDS)?)));
        }
        _ if (key, value) == ("error", "true") => {
            return Ok(is(Intrinsic::Status.into(), Literal::Status(STATUS_ERROR)));
        }
        Field::Attribute(..) => [AttributeScope::Span, AttributeScope::Resource]
            .map(|scope| Field::attribute(scope, key))
            .into(),
        intrinsic => vec![intrinsic],
    };
    let pattern = format!(".*{}.*", regex::escape(value));
    let tests = fields.into_iter().flat_map(|field| {
        // Only equality finds a value by the text that stands for it, such as the base64 of bytes.
        let readings = typed_readings(value).into_iter().chain([Literal::Text(value.into())]);
        let equal = Vec::from_iter(readings.map(|literal| is(field.clone(), literal)));
        let operand = Box::new(Expr::Field(field));
        equal.into_iter().chain([Expr::Matches { operand, pattern: pattern.clone(), wanted: true }])
    });
    Ok(Expr::Any(tests.collect()))
}
