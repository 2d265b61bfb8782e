//! YAML as Prometheus reads it: scalars stay as they are written, and merge keys work.
//!
//! An alias shares its anchor's value. The limits count it as if it were spelled out, since what
//! is made from the values may copy it.

mod events;
mod typed;

use std::{collections::BTreeMap, fmt, rc::Rc};

use foldhash::HashMap;

use self::events::{Event, Events, Kind};

/// Each is above what the largest request has without aliases.
const MAX_TEXT_BYTES: usize = 32 << 20;
const MAX_VALUES: usize = 2_000_000;
const MAX_DEPTH: usize = 128;
/// libyaml compares each such line with all before it, and copies it for each use.
const MAX_TAG_BYTES: usize = 1024;
const LINE_BREAKS: [char; 5] = ['\n', '\r', '\u{85}', '\u{2028}', '\u{2029}'];

#[derive(Clone)]
pub struct Node {
    value: Value,
    line: u64,
}

#[derive(Clone)]
enum Value {
    Scalar(Rc<str>, Meaning),
    List(Rc<[Node]>),
    Map(Rc<[(Rc<str>, Node)]>),
}

#[derive(Clone, Copy, PartialEq)]
enum Meaning {
    Text,
    Null,
    MergeKey,
}

impl Node {
    pub fn is_null(&self) -> bool {
        matches!(self.value, Value::Scalar(_, Meaning::Null))
    }

    pub fn has_key(&self, key: &str) -> bool {
        matches!(&self.value, Value::Map(entries) if entries.iter().any(|entry| *entry.0 == *key))
    }
}

#[derive(Clone, Copy, Default)]
struct Size {
    values: usize,
    bytes: usize,
}

/// Refuses a text that passes the limits, or has a key twice, for a reader that checks neither.
pub fn check(text: &str) -> Result<(), Error> {
    let mut reader = Reader::new(text)?;
    while reader.next_document()?.is_some() {}
    Ok(())
}

pub struct Reader<'a> {
    events: Events<'a>,
    anchors: HashMap<String, (Node, Size)>,
    /// Of all documents so far.
    size: Size,
}

impl<'a> Reader<'a> {
    pub fn new(text: &'a str) -> Result<Self, Error> {
        let tags = text.split(LINE_BREAKS).filter(|line| line.starts_with("%TAG"));
        if tags.map(str::len).sum::<usize>() > MAX_TAG_BYTES {
            return Err(Error::new(format!("`%TAG` lines may have {MAX_TAG_BYTES} bytes in all")));
        }
        Ok(Self { events: Events::new(text), anchors: HashMap::default(), size: Size::default() })
    }

    pub fn next_document(&mut self) -> Result<Option<Node>, Error> {
        self.node(0)
    }

    /// `None` at the end of what holds it.
    fn node(&mut self, depth: usize) -> Result<Option<Node>, Error> {
        let Event { kind, anchor, line } = self.events.next()?;
        let before = self.size;
        let Some(value) = self.value(kind, depth).map_err(|error| error.at(line))? else {
            return Ok(None);
        };
        let node = Node { value, line };
        if let Some(anchor) = anchor {
            let Size { values, bytes } = self.size;
            let size = Size { values: values - before.values, bytes: bytes - before.bytes };
            self.anchors.insert(anchor, (node.clone(), size));
        }
        Ok(Some(node))
    }

    fn value(&mut self, kind: Kind, depth: usize) -> Result<Option<Value>, Error> {
        let mut size = Size { values: 1, bytes: 0 };
        let value = match kind {
            Kind::End => return Ok(None),
            _ if depth > MAX_DEPTH => {
                return Err(Error::new(format!("values may be nested {MAX_DEPTH} deep")));
            }
            Kind::Alias(name) => {
                let unknown = || Error::new(format!("unknown anchor `{name}`"));
                let (node, anchor_size) = self.anchors.get(&name).ok_or_else(unknown)?;
                size = *anchor_size;
                node.value.clone()
            }
            Kind::Scalar { text, tag, is_plain } => {
                size.bytes = text.len();
                scalar(text, tag.as_deref(), is_plain)?
            }
            Kind::ListStart => {
                let items = std::iter::from_fn(|| self.node(depth + 1).transpose());
                Value::List(items.collect::<Result<_, _>>()?)
            }
            Kind::MapStart => self.map(depth + 1)?,
        };
        self.size.values += size.values;
        self.size.bytes += size.bytes;
        if self.size.values > MAX_VALUES || self.size.bytes > MAX_TEXT_BYTES {
            return Err(Error::new(format!(
                "with its aliases spelled out, it passes the budget of {MAX_VALUES} values or {} MiB",
                MAX_TEXT_BYTES >> 20
            )));
        }
        Ok(Some(value))
    }

    /// A map's own entries go before merged ones, and those of an earlier map before a later's.
    fn map(&mut self, depth: usize) -> Result<Value, Error> {
        let mut entries = BTreeMap::new();
        let mut merged = Vec::new();
        while let Some(key) = self.node(depth)? {
            let (Value::Scalar(name, meaning), Some(node)) = (key.value, self.node(depth)?) else {
                return Err(Error::new("a key must be text").at(key.line));
            };
            match node.value.clone() {
                Value::List(maps) if meaning == Meaning::MergeKey => {
                    merged.extend_from_slice(&maps)
                }
                _ if meaning == Meaning::MergeKey => merged.push(node),
                _ if entries.insert(name.clone(), node).is_none() => {}
                _ => return Err(Error::new(format!("`{name}` is there twice")).at(key.line)),
            }
        }
        for Node { value, line } in merged {
            let Value::Map(more) = value else {
                return Err(Error::new("only maps can be merged").at(line));
            };
            for (name, node) in more.iter().cloned() {
                entries.entry(name).or_insert(node);
            }
        }
        Ok(Value::Map(entries.into_iter().collect()))
    }
}

fn scalar(text: String, tag: Option<&str>, is_plain: bool) -> Result<Value, Error> {
    let meaning = match (tag, &*text) {
        (None, "" | "~" | "null" | "Null" | "NULL") if is_plain => Meaning::Null,
        (None, "<<") if is_plain => Meaning::MergeKey,
        (Some("tag:yaml.org,2002:null"), _) => Meaning::Null,
        (Some("tag:yaml.org,2002:merge"), _) => Meaning::MergeKey,
        (Some("tag:yaml.org,2002:binary"), _) => {
            return Err(Error::new("`!!binary` is not read: write the text itself"));
        }
        _ => Meaning::Text,
    };
    Ok(Value::Scalar(text.into(), meaning))
}

#[derive(Debug)]
pub struct Error {
    cause: String,
    line: Option<u64>,
}

impl Error {
    fn new(cause: impl Into<String>) -> Self {
        Self { cause: cause.into(), line: None }
    }

    /// The innermost place stays.
    fn at(self, line: u64) -> Self {
        Self { line: self.line.or(Some(line)), ..self }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.cause)?;
        self.line.map_or(Ok(()), |line| write!(f, " at line {line}"))
    }
}

impl std::error::Error for Error {}
