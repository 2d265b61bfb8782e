//! The `json` and `unpack` stages.

use bumpalo::{Bump, collections::Vec as ArenaVec};

use super::{
    extract::{Stop, Wanted, finish, label_name, store},
    record::Record,
    scanner::{Scanner, Value},
};

const FAILURE: &str = "JSONParserErr";
const PACKED_LINE: &str = "_entry";
/// Bounds the recursion, and the text that flattening repeats for each field.
const MAX_DEPTH: usize = 100;
const MAX_PREFIX_BYTES: usize = 4096;
const TOO_DEEP: Stop<'_> = Stop::Malformed("objects nest too deeply to flatten");

/// Makes a label of every field, joining the keys of nested objects with `_`.
pub fn all_fields<'a>(record: &mut Record<'a>, wanted: &Wanted) {
    let outcome = flatten(&mut Scanner::new(record.line), record, wanted, "", 0);
    finish(record, FAILURE, outcome);
}

fn flatten<'a>(
    scanner: &mut Scanner<'a>,
    record: &mut Record<'a>,
    wanted: &Wanted,
    prefix: &'a str,
    depth: usize,
) -> Result<(), Stop<'a>> {
    if depth > MAX_DEPTH || prefix.len() > MAX_PREFIX_BYTES {
        return Err(TOO_DEEP);
    }
    let arena = record.arena;
    scanner.object(arena, |scanner, key| {
        // Even an object that gives no wanted label is entered, since a fault in it ends the line.
        let is_object = scanner.peek() == Some(b'{');
        if !is_object && prefix.is_empty() && !wanted.may_start_with(key) {
            return scanner.value().map(drop);
        }
        // Each key's name repeats the prefix, even if it gives no label.
        if !prefix.is_empty() && record.room_for(0).is_err() {
            return Err(TOO_DEEP);
        }
        let name = label_name(arena, prefix, key);
        if is_object {
            let mut opening = *scanner;
            let count = record.added_count();
            return flatten(scanner, record, wanted, name, depth + 1).map_err(|stop| {
                // As in Loki, an object that is cut short gives none of its fields.
                let Err(fault) = opening.value() else { return stop };
                record.truncate_added(count);
                if matches!(stop, Stop::Done) { fault } else { stop }
            });
        }
        match scanner.value()? {
            Value::Null | Value::Nested(_) => Ok(()),
            value => {
                let key = if depth == 0 { key } else { "" };
                store(record, wanted, (name, key), || text(value, arena))
            }
        }
    })
}

fn text<'a>(value: Value<'a>, arena: &'a Bump) -> &'a str {
    match value {
        Value::String(quoted) => quoted.text(arena).unwrap_or_default(),
        Value::Plain(text) | Value::Nested(text) => text,
        Value::Null => "",
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Step {
    Key(String),
    Index(usize),
}

/// A way into a document, such as `servers[0]["host name"].port`.
#[derive(Clone, Debug)]
pub struct Path(Vec<Step>);

impl Path {
    pub fn new(expression: &str) -> Result<Self, String> {
        Self::parse(expression.trim())
            .ok_or_else(|| format!("cannot parse expression [{expression}]: syntax error"))
    }

    fn parse(mut rest: &str) -> Option<Self> {
        let mut steps = Vec::new();
        while !rest.is_empty() || steps.is_empty() {
            if let Some(quoted) = rest.strip_prefix("[\"") {
                let (key, after) = quoted.split_once("\"]")?;
                steps.push(Step::Key(key.into()));
                rest = after;
            } else if let Some(inner) = rest.strip_prefix('[') {
                let (index, after) = inner.split_once(']')?;
                steps.push(Step::Index(index.trim().parse().ok()?));
                rest = after;
            } else {
                let field = if steps.is_empty() { rest } else { rest.strip_prefix('.')? };
                let end = field.find(|c: char| !c.is_alphanumeric() && c != '_');
                let key;
                (key, rest) = field.split_at(end.unwrap_or(field.len()));
                steps.push(Step::Key(Some(key).filter(|key| !key.is_empty())?.into()));
            }
        }
        Some(Self(steps))
    }

    fn find<'a>(&self, line: &'a str, arena: &'a Bump) -> Option<Result<Value<'a>, Stop<'a>>> {
        let mut scanner = Scanner::new(line);
        for step in &self.0 {
            match step {
                Step::Key(sought) => {
                    let outcome = scanner.object(arena, |scanner, key| {
                        if key == sought { Err(Stop::Done) } else { scanner.skip() }
                    });
                    matches!(outcome, Err(Stop::Done)).then_some(())?;
                }
                Step::Index(index) => {
                    scanner.take(b'[').then_some(())?;
                    for _ in 0..*index {
                        scanner.skip().ok().filter(|_| scanner.take(b','))?;
                    }
                }
            }
        }
        Some(scanner.value())
    }
}

/// Sets each label to what its path finds, or to the empty value.
pub fn chosen_fields<'a>(record: &mut Record<'a>, fields: &'a [(String, Path)]) {
    match record.line.as_bytes().first() {
        None => return,
        Some(b'"' | b'{' | b'[') => {}
        Some(_) => return record.fail(FAILURE, ""),
    }
    for (name, path) in fields {
        match path.find(record.line, record.arena).transpose() {
            _ if record.room_for(0).is_err() => return,
            Ok(Some(value)) => record.set(record.parsed_name(name), text(value, record.arena)),
            missing => {
                finish(record, FAILURE, missing.map(drop));
                if record.get(name).is_none() {
                    record.set_missing(name);
                }
            }
        }
    }
}

/// Undoes Promtail's `pack` stage: string fields become labels, and `_entry` the line.
pub fn unpack<'a>(record: &mut Record<'a>) {
    if record.line.is_empty() {
        return;
    }
    let arena = record.arena;
    let mut line = None;
    let mut fields = ArenaVec::new_in(arena);
    let outcome = Scanner::new(record.line).object(arena, |scanner, key| {
        match scanner.value()? {
            value @ Value::String(_) if key == PACKED_LINE => line = Some(text(value, arena)),
            value @ Value::String(_) => fields.push((key, value)),
            _ => {}
        }
        Ok(())
    });
    let outcome = outcome.and_then(|()| {
        let Some(line) = line else { return Ok(()) };
        record.line = line;
        (fields.iter()).try_for_each(|&(key, value)| {
            store(record, &Wanted::All, (label_name(arena, "", key), key), || text(value, arena))
        })
    });
    finish(record, FAILURE, outcome);
}

/// The keys that lead to the field from which [`all_fields`] makes the label `name`.
pub fn keys_of<'a>(line: &'a str, name: &str, arena: &'a Bump) -> Vec<&'a str> {
    fn search<'a>(
        scanner: &mut Scanner<'a>,
        (prefix, sought): (&'a str, &str),
        keys: &mut Vec<&'a str>,
        arena: &'a Bump,
    ) -> Result<(), Stop<'a>> {
        scanner.object(arena, |scanner, key| {
            let name = label_name(arena, prefix, key);
            keys.push(key);
            if scanner.peek() == Some(b'{') && sought.starts_with(name) && keys.len() <= MAX_DEPTH {
                search(scanner, (name, sought), keys, arena)?;
            } else if scanner.value().map(|_| name == sought)? {
                return Err(Stop::Done);
            }
            keys.pop();
            Ok(())
        })
    }
    let mut keys = Vec::new();
    match search(&mut Scanner::new(line), ("", name), &mut keys, arena) {
        Err(Stop::Done) => keys,
        _ => Vec::new(),
    }
}
