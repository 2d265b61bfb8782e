//! One stage of a pipeline, compiled.

use std::borrow::Cow;

use bumpalo::collections::Vec as ArenaVec;
use itertools::Itertools;
use treering_core::{Matcher, Result, re2::Regex};
use treering_template::Template;

use super::{
    extract::{Stop, Wanted, finish, label_name, store},
    json::{self, Path},
    label_filter::LabelTest,
    line_filter::LineTest,
    logfmt::Logfmt,
    outline::outline,
    pattern::Pattern,
    record::{ERROR, Record},
};
use crate::{
    convert::{self, Unit},
    syntax::{LabelChoice, LabelSource, Stage},
};

#[derive(Clone, Debug)]
pub enum Assignment {
    Rename(String),
    Template(Template),
}

#[derive(Clone, Debug)]
pub enum Step {
    Line(LineTest),
    Json,
    JsonPaths(Vec<(String, Path)>),
    Logfmt(Logfmt),
    Regexp(Regex),
    Pattern(Pattern),
    Unpack,
    Filter(LabelTest),
    LineFormat(Template),
    LabelFormat(Vec<(String, Assignment)>),
    Decolorize,
    Drop(Vec<LabelChoice>),
    Keep(Vec<LabelChoice>),
    Unwrap(String, Unit),
    Outline(String),
    DropMetadata,
}

impl Step {
    pub fn new(stage: &Stage) -> Result<Self, String> {
        Ok(match stage {
            Stage::Line(filter) => Self::Line(LineTest::new(filter)?),
            Stage::Json(fields) if fields.is_empty() => Self::Json,
            Stage::Json(fields) => {
                let paths = fields.iter().map(|(name, path)| Ok((name.clone(), Path::new(path)?)));
                Self::JsonPaths(paths.collect::<Result<_, String>>()?)
            }
            &Stage::Logfmt { strict, keep_empty, ref fields } => {
                let bare = |key: &str| key.trim().trim_matches('"').to_owned();
                let fields = fields.iter().map(|(name, key)| (name.clone(), bare(key))).collect();
                Self::Logfmt(Logfmt { strict, keep_empty, fields })
            }
            Stage::Regexp(pattern) => Self::Regexp(capturing(pattern)?),
            Stage::Pattern(pattern) => Self::Pattern(Pattern::for_parser(pattern)?),
            Stage::Unpack => Self::Unpack,
            Stage::Filter(filter) => Self::Filter(LabelTest::new(filter)?),
            Stage::LineFormat(text) => Self::LineFormat(
                Template::new(text).map_err(|cause| format!("invalid line template: {cause}"))?,
            ),
            Stage::LabelFormat(labels) => Self::LabelFormat(assignments(labels)?),
            Stage::Outline(label) => Self::Outline(label.clone()),
            Stage::DropMetadata => Self::DropMetadata,
            Stage::Decolorize => Self::Decolorize,
            Stage::Drop(labels) => Self::Drop(labels.clone()),
            Stage::Keep(labels) => Self::Keep(labels.clone()),
            Stage::Unwrap(label, unit) => Self::Unwrap(label.clone(), *unit),
        })
    }

    /// Runs the stage, and tells whether the line goes on.
    #[inline]
    pub fn apply<'a>(&'a self, record: &mut Record<'a>, wanted: &Wanted) -> Result<bool> {
        if record.work.has_run_template() {
            // A template's text may be far longer than any stored line.
            record.work.may_search(self.text_bytes(record), self.width())?;
        } else if record.work.is_timed()
            && matches!(self, Self::Regexp(_) | Self::Drop(_) | Self::Keep(_))
        {
            // The search for groups cannot be stopped, nor can many short searches.
            record.work.may_search(record.line.len().max(record.added_bytes()), self.width())?;
        }
        match self {
            Self::Line(test) => return test.passes_in_time(record.line, &record.work),
            Self::Filter(test) => return test.passes(record),
            Self::Unwrap(label, unit) => match record.get(label).unwrap_or_default() {
                "" => return Ok(false),
                text => match unit.read(text) {
                    Ok(value) => record.value = value,
                    Err(cause) => {
                        record.fail("SampleExtractionErr", record.arena.alloc_str(&cause))
                    }
                },
            },
            _ if self.keeps_found_values() && wanted.is_met(record) => {}
            Self::Json => json::all_fields(record, wanted),
            Self::JsonPaths(fields) => json::chosen_fields(record, fields),
            Self::Logfmt(parser) => parser.apply(record, wanted),
            Self::Regexp(regex)
                if record.work.is_timed()
                    && !regex.is_match_checked(record.line, || record.work.check_time())? => {}
            Self::Regexp(regex) => {
                let outcome = capture(regex, record, wanted);
                finish(record, "RegexpParserErr", outcome);
            }
            Self::Pattern(pattern) => {
                let outcome = pattern.extract(record, wanted);
                finish(record, "PatternParserErr", outcome);
            }
            Self::Outline(label) => record.set(label, outline(record.line, record.arena)),
            Self::DropMetadata => record.drop_metadata(),
            Self::Unpack => json::unpack(record),
            Self::LineFormat(template) => {
                let line = template.render(record)?;
                record.line = rendered(record, line).unwrap_or(record.line);
            }
            Self::LabelFormat(assignments) => assign(assignments, record)?,
            Self::Decolorize => {
                if let Cow::Owned(plain) = treering_logs::without_escape_codes(record.line) {
                    record.line = record.arena.alloc_str(&plain);
                }
            }
            Self::Drop(choices) => {
                for choice in choices {
                    let value = record.get_or_failure(&choice.name).unwrap_or_default();
                    if choice.accepts(value, || record.work.check_time())? {
                        record.remove(&choice.name);
                    }
                }
            }
            Self::Keep(choices) => {
                let work = std::mem::take(&mut record.work);
                let failure = std::cell::OnceCell::new();
                record.retain(|name, value| {
                    choices.iter().filter(|choice| choice.name == name).any(|choice| {
                        let accepts = choice.accepts(value, || work.check_time());
                        accepts.map_err(|error| failure.set(error)).unwrap_or(true)
                    })
                });
                record.work = work;
                failure.into_inner().map_or(Ok(()), Err)?;
            }
        }
        record.room_for(record.added_bytes()).map(|()| true)
    }

    /// The longest text that it may search.
    fn text_bytes(&self, record: &Record<'_>) -> usize {
        if self.uses_line() { record.line.len() } else { record.added_bytes() }
    }

    /// See [`Regex::width`].
    pub fn width(&self) -> usize {
        match self {
            Self::Line(test) => test.width(),
            Self::Filter(test) => test.width(),
            Self::Regexp(regex) => regex.width(),
            Self::JsonPaths(fields) => fields.len(),
            Self::Drop(choices) | Self::Keep(choices) => choices
                .iter()
                .filter_map(|choice| choice.condition.as_ref())
                .map(Matcher::width)
                .sum(),
            _ => 1,
        }
    }

    /// Whether all that it does is to make labels of parts of the line.
    pub fn only_extracts(&self) -> bool {
        use Step::{Json, JsonPaths, Logfmt, Pattern, Regexp};
        matches!(self, Json | JsonPaths(_) | Logfmt(_) | Regexp(_) | Pattern(_))
    }

    /// Whether it is a parser that leaves the labels of earlier ones as they are.
    fn keeps_found_values(&self) -> bool {
        match self {
            Self::JsonPaths(_) => false,
            Self::Logfmt(parser) => parser.fields.is_empty(),
            _ => self.only_extracts(),
        }
    }

    pub fn changes_line(&self) -> bool {
        matches!(self, Self::Unpack | Self::LineFormat(_) | Self::Decolorize)
    }

    pub fn uses_line(&self) -> bool {
        match self {
            Self::Filter(_) | Self::Drop(_) | Self::Keep(_) | Self::Unwrap(..) => false,
            Self::DropMetadata => false,
            Self::LabelFormat(_) => self.templates().into_iter().any(Template::reads_record),
            _ => true,
        }
    }

    /// Adds the labels that it reads to `names`. Gives `None` if it may read any.
    pub fn labels_read<'s>(&'s self, names: &mut Vec<&'s str>) -> Option<()> {
        match self {
            Self::Filter(test) => test.labels_read(names),
            Self::Unwrap(label, _) => names.push(label),
            Self::Drop(choices) | Self::Keep(choices) => {
                names.extend(
                    choices
                        .iter()
                        .filter(|choice| choice.condition.is_some())
                        .map(|choice| &*choice.name),
                );
            }
            Self::LabelFormat(assignments) => {
                for (_, assignment) in assignments {
                    if let Assignment::Rename(source) = assignment {
                        names.push(source);
                    }
                }
            }
            _ => {}
        }
        for template in self.templates() {
            names.extend(template.labels_read()?.iter().map(String::as_str));
        }
        Some(())
    }

    pub fn templates(&self) -> Vec<&Template> {
        match self {
            Self::LineFormat(template) => vec![template],
            Self::LabelFormat(assignments) => (assignments.iter())
                .filter_map(|(_, assignment)| match assignment {
                    Assignment::Template(template) => Some(template),
                    Assignment::Rename(_) => None,
                })
                .collect(),
            _ => Vec::new(),
        }
    }
}

fn capturing(pattern: &str) -> Result<Regex, String> {
    let regex = convert::regex(pattern)
        .map_err(|cause| cause.replace("duplicate capture group", "duplicate extracted label"))?;
    if regex.capture_names().flatten().next().is_none() {
        return Err("at least one named capture must be supplied".into());
    }
    Ok(regex)
}

fn capture<'a>(regex: &'a Regex, record: &mut Record<'a>, wanted: &Wanted) -> Result<(), Stop<'a>> {
    let line = record.line;
    let Some(found) = regex.captures(line) else { return Ok(()) };
    for (name, group) in regex.capture_names().zip(found.iter()) {
        let name = label_name(record.arena, "", name.unwrap_or_default());
        store(record, wanted, (name, name), || group.map_or("", |group| &line[group.range()]))?;
    }
    Ok(())
}

fn assignments(labels: &[(String, LabelSource)]) -> Result<Vec<(String, Assignment)>, String> {
    if let Some(name) = labels.iter().map(|(name, _)| name).duplicates().next() {
        return Err(format!(
            "multiple label name '{name}' not allowed in a single format operation"
        ));
    }
    let assignment = |name: &str, source: &LabelSource| match source {
        _ if name == ERROR => Err(format!("{ERROR} cannot be formatted")),
        LabelSource::Label(source) => Ok(Assignment::Rename(source.clone())),
        LabelSource::Template(text) => Template::new(text)
            .map(Assignment::Template)
            .map_err(|cause| format!("invalid template for label '{name}': {cause}")),
    };
    labels.iter().map(|(name, source)| Ok((name.clone(), assignment(name, source)?))).collect()
}

/// As in Loki, every template sees the labels as they were when the first one ran.
fn assign<'a>(assignments: &'a [(String, Assignment)], record: &mut Record<'a>) -> Result<()> {
    let mut texts = ArenaVec::new_in(record.arena);
    for (index, (name, assignment)) in assignments.iter().enumerate() {
        match assignment {
            Assignment::Rename(source) => {
                if let Some(value) = record.get(source) {
                    record.set(name, value);
                    record.remove(source);
                }
            }
            Assignment::Template(_) => {
                if texts.is_empty() {
                    for (_, later) in assignments[index..].iter().rev() {
                        if let Assignment::Template(template) = later {
                            texts.push(template.render(record)?);
                        }
                    }
                }
                if let Some(value) = texts.pop().and_then(|text| rendered(record, text)) {
                    record.set(name, value);
                }
            }
        }
    }
    Ok(())
}

/// A template's text, or `None` after marking the line with its failure.
fn rendered<'a>(record: &mut Record<'a>, outcome: Result<&'a str, &'a str>) -> Option<&'a str> {
    outcome.inspect_err(|cause| record.fail("TemplateFormatErr", cause)).ok()
}
