//! `label_replace`.

use treering_core::{
    Error, Labels, Result,
    re2::{self, Regex},
};

#[derive(Clone, Debug)]
pub struct LabelReplace {
    target: String,
    replacement: String,
    source: String,
    regex: Regex,
}

impl LabelReplace {
    /// Takes the function's arguments in their order.
    pub fn new(target: &str, replacement: &str, source: &str, pattern: &str) -> Result<Self> {
        let invalid =
            |what, text| Error::Execution(format!("invalid {what} in label_replace(): {text}"));
        let regex =
            re2::compile_anchored(pattern).map_err(|_| invalid("regular expression", pattern))?;
        if target.is_empty() {
            return Err(invalid("destination label name", target));
        }
        let target = target.into();
        let replacement = replacement.into();
        let source = source.into();
        Ok(Self { target, replacement, source, regex })
    }

    /// The new labels, if the source label matches. They may now equal another series' labels:
    /// see [`crate::merge_duplicates`].
    pub fn apply(&self, labels: &Labels) -> Option<Labels> {
        let text = labels.get(&self.source).unwrap_or_default();
        let mut value = String::new();
        re2::expand(&self.replacement, &self.regex.captures(text)?, text, &mut value);
        Some(labels.with(&self.target, &value))
    }
}
