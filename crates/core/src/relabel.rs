//! Prometheus's rules for relabelling, as far as they concern stored series.

mod given;
mod history;
mod translation;

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

pub use self::{
    given::GivenRule,
    history::{Ends, Provisional, Relabelling},
    translation::Translation,
};
use crate::{
    Error, Labels, METRIC_NAME, Result,
    re2::{self, Regex},
};

/// How long after its last sample a series keeps others that are given its labels out, unless it is ended.
pub const SOURCE_HOLD: std::time::Duration = std::time::Duration::from_secs(5 * 60);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Relabel {
    source_labels: Vec<String>,
    separator: String,
    regex: Pattern,
    target_label: String,
    replacement: String,
    action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Action {
    Replace,
    Keep,
    Drop,
    LabelKeep,
    LabelDrop,
}

/// A regular expression that must match a whole text.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
struct Pattern {
    text: String,
    /// Made at first use, since a policy has every tenant's former rules, which few samples meet.
    compiled: OnceLock<Regex>,
}

impl Pattern {
    fn regex(&self) -> &Regex {
        let compile = || re2::compile_anchored(&self.text).expect("only checked rules are stored");
        self.compiled.get_or_init(compile)
    }
}

impl From<String> for Pattern {
    fn from(text: String) -> Self {
        Self { text, compiled: OnceLock::new() }
    }
}

impl From<Pattern> for String {
    fn from(pattern: Pattern) -> Self {
        pattern.text
    }
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

impl Default for Relabel {
    fn default() -> Self {
        Self {
            source_labels: Vec::new(),
            separator: ";".into(),
            regex: "(.*)".to_owned().into(),
            target_label: String::new(),
            replacement: "$1".into(),
            action: Action::Replace,
        }
    }
}

impl Relabel {
    pub fn dropping_label(name: &str) -> Result<Self> {
        let rule =
            Self { regex: re2::quote(name).into(), action: Action::LabelDrop, ..Self::default() };
        rule.check().map(|()| rule)
    }

    /// Rules that a user gave must pass this before they are applied or stored.
    pub fn check_all(rules: &[Self]) -> Result<()> {
        rules.iter().try_for_each(Self::check)?;
        let mut last_first = rules.iter().rev().take_while(|rule| !rule.may_set_name());
        match last_first.any(|rule| rule.removes_name()) {
            true => Err(Error::Invalid(format!(
                "the rules remove {METRIC_NAME} from every series, so all samples would be refused"
            ))),
            false => Ok(()),
        }
    }

    fn check(&self) -> Result<()> {
        re2::compile_anchored(&self.regex.text)?;
        let regex_alone =
            Self { regex: self.regex.clone(), action: self.action, ..Self::default() };
        let cause = match self.action {
            Action::Replace if self.target_label.is_empty() => "replace needs a target_label",
            Action::Keep | Action::Drop if self.source_labels.is_empty() => {
                "keep and drop need source_labels"
            }
            Action::LabelKeep | Action::LabelDrop if *self != regex_alone => {
                "labelkeep and labeldrop take only a regex, which matches the labels' names"
            }
            _ => return Ok(()),
        };
        Err(Error::Invalid(cause.into()))
    }

    fn may_set_name(&self) -> bool {
        self.action == Action::Replace
            && !self.replacement.is_empty()
            && self.may_change(METRIC_NAME)
    }

    pub fn source_labels(&self) -> &[String] {
        &self.source_labels
    }

    /// Whether this rule gives any series another value of a label, or none.
    pub fn may_change(&self, label: &str) -> bool {
        // On a copy, so that the rule stays uncompiled until a sample meets it.
        let is_match = || self.regex.clone().regex().is_match(label);
        match self.action {
            Action::Keep | Action::Drop => false,
            Action::LabelKeep => !is_match(),
            Action::LabelDrop => is_match(),
            Action::Replace => self.target_label == label || self.target_label.contains('$'),
        }
    }

    /// Whether no series has a name after this rule.
    fn removes_name(&self) -> bool {
        let empties = self.target_label == METRIC_NAME
            && self.replacement.is_empty()
            && self.regex == Self::default().regex;
        if self.action == Action::Replace { empties } else { self.may_change(METRIC_NAME) }
    }

    fn changes_labels(&self) -> bool {
        !matches!(self.action, Action::Keep | Action::Drop)
    }

    /// `None` if the series is dropped.
    pub fn apply(&self, labels: Labels) -> Option<Labels> {
        let regex = self.regex.regex();
        let source = Vec::from_iter(
            self.source_labels.iter().map(|name| labels.get(name).unwrap_or_default()),
        )
        .join(&self.separator);
        match self.action {
            Action::Keep | Action::Drop => {
                (regex.is_match(&source) == (self.action == Action::Keep)).then_some(labels)
            }
            Action::LabelKeep | Action::LabelDrop => Some(
                labels.retain(|name| regex.is_match(name) == (self.action == Action::LabelKeep)),
            ),
            Action::Replace => {
                let Some(captures) = regex.captures(&source) else { return Some(labels) };
                let [name, value] = [&self.target_label, &self.replacement].map(|template| {
                    let mut text = String::new();
                    re2::expand(template, &captures, &source, &mut text);
                    text
                });
                Some(if name.is_empty() { labels } else { labels.with(&name, &value) })
            }
        }
    }
}
