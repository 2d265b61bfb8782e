//! Prometheus's rules for relabelling, as far as they concern stored series.

use serde::{Deserialize, Serialize};

use crate::{
    Error, Labels, Result,
    re2::{self, Regex},
};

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
#[serde(try_from = "String", into = "String")]
struct Pattern(String, Regex);

impl TryFrom<String> for Pattern {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        re2::compile_anchored(&text).map(|regex| Self(text, regex))
    }
}

impl From<Pattern> for String {
    fn from(pattern: Pattern) -> Self {
        pattern.0
    }
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Default for Relabel {
    fn default() -> Self {
        Self {
            source_labels: Vec::new(),
            separator: ";".into(),
            regex: "(.*)".to_owned().try_into().expect("it is valid"),
            target_label: String::new(),
            replacement: "$1".into(),
            action: Action::Replace,
        }
    }
}

impl Relabel {
    pub fn dropping_label(name: &str) -> Result<Self> {
        Ok(Self {
            regex: re2::quote(name).try_into()?,
            action: Action::LabelDrop,
            ..Self::default()
        })
    }

    pub fn check(&self) -> Result<()> {
        let cause = match self.action {
            Action::Replace if self.target_label.is_empty() || self.target_label.contains('$') => {
                "replace needs a plain target_label"
            }
            Action::Keep | Action::Drop if self.source_labels.is_empty() => {
                "keep and drop need source_labels"
            }
            _ => return Ok(()),
        };
        Err(Error::Invalid(cause.into()))
    }

    /// `None` if the series is dropped.
    pub fn apply(&self, labels: Labels) -> Option<Labels> {
        let (Pattern(_, regex), mut value) = (&self.regex, String::new());
        let source = Vec::from_iter(
            self.source_labels.iter().map(|own| labels.get(own).unwrap_or_default()),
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
                re2::expand(&self.replacement, &captures, &source, &mut value);
                Some(labels.with(&self.target_label, &value))
            }
        }
    }
}
