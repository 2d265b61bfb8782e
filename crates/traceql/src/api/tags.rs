//! Tempo's autocompletion: tag names and values, plain (v1) and scoped and typed (v2).

use std::collections::BTreeSet;

use axum::{Json, extract::Path, response::IntoResponse};
use itertools::Itertools;
use serde_json::json;
use treering_core::{Error, Result};
use treering_eval::http::{Params, json_reply};

use super::{Reply, optional_time_range, search::tag_field, usage};
use crate::{
    syntax::{self, AttributeScope, Field, Intrinsic, Stage},
    task::{ODD_SERVICE, Querier},
    value::{Datum, KINDS, STATUSES},
};

const INTRINSIC_SCOPE: &str = "intrinsic";

fn limit(params: &Params) -> Result<usize> {
    Ok(params.number("limit")?.filter(|&limit| limit > 0).unwrap_or(usize::MAX))
}

fn pipeline(querier: &Querier, params: &Params) -> Result<Vec<Stage>> {
    Ok(syntax::parse_incomplete(params.get("q").unwrap_or_default(), querier.query.limits())?)
}

/// The names in each scope that was asked for and has any.
async fn names(querier: &Querier, params: &Params) -> Result<Vec<(&'static str, Vec<String>)>> {
    let asked = params.get("scope").filter(|&scope| scope != "none");
    let scopes = match asked {
        None => AttributeScope::ALL.to_vec(),
        Some(INTRINSIC_SCOPE | "trace") => Vec::new(),
        Some(name) => {
            let unknown = || Error::Invalid(format!("invalid scope: {name}"));
            vec![AttributeScope::named(name).ok_or_else(unknown)?]
        }
    };
    let limit = limit(params)?;
    let time = optional_time_range(params)?;
    let mut names = Vec::new();
    if !scopes.is_empty() {
        let pipeline = pipeline(querier, params)?;
        let fields = querier.tag_names(pipeline, time).await?;
        names.extend(scopes.into_iter().map(|scope| {
            let in_scope =
                fields.iter().filter(|f| matches!(f, Field::Attribute(s, _) if *s == Some(scope)));
            (scope.as_str(), in_scope.take(limit).map(|field| field.key().to_owned()).collect_vec())
        }));
    }
    if asked.is_none_or(|scope| scope == INTRINSIC_SCOPE) {
        let offered = Intrinsic::SPELLINGS.iter().filter(|(_, i)| *i < Intrinsic::NestedSetLeft);
        names.push((
            INTRINSIC_SCOPE,
            offered.map(|(name, _)| (*name).to_owned()).sorted().collect(),
        ));
    }
    names.retain(|(_, names)| !names.is_empty());
    Ok(names)
}

pub async fn names_v1(querier: Querier, params: Params) -> Reply {
    let scopes = names(&querier, &params).await?.into_iter();
    let asked =
        scopes.filter(|(scope, _)| *scope != INTRINSIC_SCOPE || params.get("scope") == Some(scope));
    let names: BTreeSet<_> = asked.flat_map(|(_, names)| names).collect();
    let names = names.into_iter().take(limit(&params)?).collect_vec();
    Ok(Json(json!({ "tagNames": names, "metrics": usage(&querier) })).into_response())
}

pub async fn names_v2(querier: Querier, params: Params) -> Reply {
    let scopes = names(&querier, &params).await?.into_iter();
    let scopes = scopes.map(|(scope, names)| json!({ "name": scope, "tags": names })).collect_vec();
    Ok(Json(json!({ "scopes": scopes, "metrics": usage(&querier) })).into_response())
}

/// A tag may hold slashes, as `app.kubernetes.io/name` does, so the route takes the whole rest.
fn tag_of(path: &str) -> Result<&str> {
    let unknown = || Error::Invalid("the path must end in /tag/<name>/values".into());
    path.strip_suffix("/values").ok_or_else(unknown)
}

async fn values(
    querier: &Querier,
    field: Field,
    params: &Params,
    limit: usize,
) -> Result<Vec<Datum>> {
    let pipeline = pipeline(querier, params)?;
    let time = optional_time_range(params)?;
    let keywords = |names: &[&str]| names.iter().map(|&name| Datum::Keyword(name.into())).collect();
    match field {
        Field::Intrinsic(Intrinsic::Status) => Ok(keywords(&STATUSES)),
        Field::Intrinsic(Intrinsic::Kind) => Ok(keywords(&KINDS)),
        // Nearly every span has its own, so there is nothing to suggest.
        Field::Intrinsic(Intrinsic::Duration | Intrinsic::TraceDuration) => Ok(Vec::new()),
        _ => {
            let values = querier.tag_values(field, pipeline, time, limit).await?;
            Ok(values.into_iter().filter(|value| *value != ODD_SERVICE).collect())
        }
    }
}

pub async fn values_v1(querier: Querier, Path(path): Path<String>, params: Params) -> Reply {
    let field = tag_field(tag_of(&path)?);
    let limit = limit(&params)?;
    // Without types, a text and one other value may read alike.
    let values = values(&querier, field, &params, limit.saturating_mul(2)).await?;
    let values: BTreeSet<_> = values.iter().map(Datum::to_string).collect();
    let values = values.into_iter().take(limit).collect_vec();
    Ok(Json(json!({ "tagValues": values, "metrics": usage(&querier) })).into_response())
}

pub async fn values_v2(querier: Querier, Path(path): Path<String>, params: Params) -> Reply {
    let field = syntax::parse_field(tag_of(&path)?, querier.query.limits())?;
    let typed = |value: &Datum| {
        let kind = match value {
            Datum::Bool(_) => "bool",
            Datum::Int(_) => "int",
            Datum::FloatBits(_) => "float",
            Datum::Duration(_) => "duration",
            Datum::Keyword(_) => "keyword",
            _ => "string",
        };
        json!({ "type": kind, "value": value.to_string() })
    };
    // One at a time, since a value takes a kilobyte as a tree.
    let mut body = String::from("{\"tagValues\":");
    let values = values(&querier, field, &params, limit(&params)?).await?;
    super::push_array(&mut body, values.iter().map(typed));
    Ok(json_reply(format!("{body},\"metrics\":{}}}", usage(&querier))))
}
