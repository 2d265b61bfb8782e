//! `detected_fields` and its values: the labels that the newest lines have or could be parsed for.

use std::collections::{BTreeMap, BTreeSet};

use bumpalo::Bump;
use serde_json::{Value, json};
use treering_core::{Charge, Result, budget::give_way};
use treering_logs::Order;

use super::Request;
use crate::{
    convert,
    pipeline::{ERROR, ERROR_DETAILS, Origin, Pipeline, Record, Wanted, keys_of},
    syntax::Stage,
    worker::{Entries, Entry},
};

const DEFAULT_LIMIT: usize = 1000;
/// What a field takes beside its texts, most of it for the first nodes of its sets.
const FIELD_BYTES: usize = 768;
const TEXT_BYTES: usize = 64;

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
    reply(&request, "fields", fields, limit).await
}

pub async fn values(request: Request) -> Result<String> {
    let limit = limit(&request)?;
    let field = sample(&request).await?.remove(&request.name).unwrap_or_default();
    reply(&request, "values", field.values.into_iter().take(limit).map(Value::from), limit).await
}

/// Writes one item at a time, since as values they are many times their text.
async fn reply(
    request: &Request,
    name: &str,
    items: impl Iterator<Item = Value>,
    limit: usize,
) -> Result<String> {
    let mut out = format!(r#"{{"{name}":["#);
    let mut held = Charge::new(&request.query);
    for (at, item) in items.enumerate() {
        out.extend([if at == 0 { "" } else { "," }, &item.to_string()]);
        held.raise_to(out.capacity())?;
        give_way().await;
    }
    Ok(out + &format!(r#"],"limit":{limit}}}"#))
}

fn limit(request: &Request) -> Result<usize> {
    let params = &request.params;
    Ok(params.number("limit")?.or(params.number("field_limit")?).unwrap_or(DEFAULT_LIMIT))
}

/// Reads the newest `line_limit` lines as JSON, or as logfmt where that fails.
async fn sample(request: &Request) -> Result<BTreeMap<String, Field>> {
    let logs = request.selector()?;
    let time = request.time_with_step()?;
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
    let mut fields = BTreeMap::<String, Field>::new();
    let mut arena = Bump::new();
    let charge = |text: &str| request.query.charge(TEXT_BYTES + text.len());
    for entry in &entries {
        give_way().await;
        let mut needing_paths = Vec::new();
        each_field(entry, [&json, &logfmt], &mut arena, |name, value, parser| {
            let field = fields.entry(name.into()).or_default();
            if field.values.is_empty() {
                request.query.charge(FIELD_BYTES + name.len())?;
            }
            if field.values.insert(value.into()) {
                charge(value)?;
            }
            if parser.is_some_and(|parser| field.parsers.insert(parser) && parser == "json") {
                needing_paths.push(name.to_owned());
            }
            Ok(())
        })?;
        // Each search reads the line again, and builds the names of its fields again.
        for name in needing_paths {
            give_way().await;
            arena.reset();
            let keys = keys_of(&entry.line, &name, &arena);
            keys.iter().try_for_each(|key| charge(key))?;
            fields.entry(name).or_default().json_path = keys.into_iter().map(Into::into).collect();
        }
    }
    Ok(fields)
}

/// Visits each name and value, with the parser that found it unless it is metadata.
fn each_field(
    entry: &Entry,
    [json, logfmt]: [&Pipeline; 2],
    arena: &mut Bump,
    mut visit: impl FnMut(&str, &str, Option<&'static str>) -> Result<()>,
) -> Result<()> {
    arena.reset();
    let stream: Vec<_> = entry.stream.iter().collect();
    let parse = |pipeline| {
        let mut record = Record::new(arena, &stream, entry.time, &entry.line);
        Pipeline::run(pipeline, &mut record).map(|_| record)
    };
    let (parser, record) = match parse(json)? {
        record if record.error.is_empty() => ("json", record),
        _ => ("logfmt", parse(logfmt)?),
    };
    let found = record.labels().into_iter().filter(|label| label.origin == Origin::Parsed);
    let parsed = found.map(|label| (label.name, label.value)).chain(entry.parsed.iter());
    let mut parsed = parsed.filter(|(name, _)| ![ERROR, ERROR_DETAILS].contains(name));
    entry.metadata.iter().try_for_each(|(name, value)| visit(name, value, None))?;
    parsed.try_for_each(|(name, value)| visit(name, value, Some(parser)))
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
