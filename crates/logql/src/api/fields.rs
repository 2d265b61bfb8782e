//! `detected_fields` and its values: the labels that the newest lines have or could be parsed for.

use std::collections::{BTreeMap, BTreeSet};

use bumpalo::Bump;
use serde_json::json;
use treering_core::{Result, budget::give_way};
use treering_logs::Order;

use super::Request;
use crate::{
    convert,
    pipeline::{ERROR, ERROR_DETAILS, Origin, Pipeline, Record, Wanted, keys_of},
    syntax::Stage,
    worker::Entries,
};

const DEFAULT_LIMIT: usize = 1000;

#[derive(Default)]
struct Field {
    values: BTreeSet<String>,
    parsers: BTreeSet<&'static str>,
    json_path: Vec<String>,
}

pub async fn detected(request: Request) -> Result<String> {
    let limit = limit(&request)?;
    let fields = sample(&request).await?.into_iter().take(limit).map(|(label, field)| {
        let Field { values, parsers, json_path } = field;
        let parsers = Some(parsers).filter(|parsers| !parsers.is_empty());
        let mut field = json!({
            "label": label, "type": type_of(&values), "cardinality": values.len(), "parsers": parsers,
        });
        if !json_path.is_empty() {
            field["jsonPath"] = json_path.into();
        }
        field
    });
    Ok(json!({"fields": fields.collect::<Vec<_>>(), "limit": limit}).to_string())
}

pub async fn values(request: Request) -> Result<String> {
    let limit = limit(&request)?;
    let field = sample(&request).await?.remove(&request.name).unwrap_or_default();
    let values: Vec<_> = field.values.into_iter().take(limit).collect();
    Ok(json!({"values": values, "limit": limit}).to_string())
}

fn limit(request: &Request) -> Result<usize> {
    let params = &request.params;
    Ok(params.number("limit")?.or(params.number("field_limit")?).unwrap_or(DEFAULT_LIMIT))
}

/// Reads the newest `line_limit` lines as JSON, or as logfmt where that fails.
async fn sample(request: &Request) -> Result<BTreeMap<String, Field>> {
    let (logs, time) = (request.selector()?, request.time()?);
    let task = Entries {
        logs,
        time,
        order: Order::NewestFirst,
        limit: request.entry_limit("line_limit")?,
    };
    let entries = task.fetch(request.source()).await?;
    let logfmt = Stage::Logfmt { strict: false, keep_empty: false, fields: Vec::new() };
    let json = Pipeline::new(&[Stage::Json(Vec::new())], Wanted::All)?;
    let logfmt = Pipeline::new(&[logfmt], Wanted::All)?;
    let (mut fields, mut arena) = (BTreeMap::<String, Field>::new(), Bump::new());
    for entry in &entries {
        give_way().await;
        arena.reset();
        let stream: Vec<_> = entry.stream.iter().collect();
        let parse = |pipeline| {
            let mut record = Record::new(&arena, &stream, entry.time, &entry.line);
            Pipeline::run(pipeline, &mut record).map(|_| record)
        };
        let (parser, record) = match parse(&json)? {
            record if record.error.is_empty() => ("json", record),
            _ => ("logfmt", parse(&logfmt)?),
        };
        let found = record.labels().into_iter().filter(|label| label.origin == Origin::Parsed);
        let parsed = found.map(|label| (label.name, label.value)).chain(entry.parsed.iter());
        let parsed = parsed.filter(|(name, _)| ![ERROR, ERROR_DETAILS].contains(name));
        let stored = entry.metadata.iter().map(|label| (label, None));
        for ((name, value), parser) in stored.chain(parsed.map(|label| (label, Some(parser)))) {
            let field = fields.entry(name.into()).or_default();
            if field.values.insert(value.into()) {
                request.query.charge(name.len() + value.len() + size_of::<Field>())?;
            }
            if parser.is_some_and(|parser| field.parsers.insert(parser) && parser == "json") {
                field.json_path =
                    keys_of(&entry.line, name, &arena).into_iter().map(Into::into).collect();
            }
        }
    }
    Ok(fields)
}

/// The narrowest type that fits every value.
fn type_of(values: &BTreeSet<String>) -> &'static str {
    type Fits = fn(&str) -> bool;
    let types: [(&str, Fits); 5] = [
        ("int", |text| text.parse::<i64>().is_ok()),
        ("float", |text| convert::float(text).is_ok()),
        ("boolean", |text| text.to_lowercase().parse::<bool>().is_ok()),
        ("duration", |text| convert::duration(text).is_ok()),
        ("bytes", |text| convert::bytes(text).is_ok()),
    ];
    let fitting = types.into_iter().find(|(_, fits)| values.iter().all(|value| fits(value)));
    fitting.map_or("string", |(name, _)| name)
}
