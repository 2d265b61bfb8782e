//! Refuses the options with which another store would give another answer than Treering does.

use treering_core::{Error, Result};

use crate::{http::Params, times::Grammar};

/// What Go reads as false.
pub const FALSE: &[&str] = &["false", "False", "FALSE", "f", "F", "0"];
const TRUE: &[&str] = &["true", "True", "TRUE", "t", "T", "1"];

pub const BOOLEAN: Grammar<bool> = Grammar {
    expected: "true or false",
    parse: |text| TRUE.contains(&text).then_some(true).or(FALSE.contains(&text).then_some(false)),
};

/// A parameter or header that is not supported, except with a value that changes nothing.
pub struct Unsupported {
    pub name: &'static str,
    /// The empty value is neutral too.
    pub neutral: &'static [&'static str],
    /// What happens without it.
    pub instead: &'static str,
}

impl Unsupported {
    /// `kind` says whether it came as a parameter or a header.
    pub fn check(&self, kind: &str, value: &str) -> Result<()> {
        let Self { name, neutral, instead } = self;
        if value.trim().is_empty() || neutral.contains(&value.trim()) {
            return Ok(());
        }
        Err(Error::Invalid(format!("the {kind} {name} is not supported: {instead}")))
    }
}

impl Params {
    pub fn refuse(&self, unsupported: &[Unsupported]) -> Result<()> {
        for option in unsupported {
            self.all(option.name).try_for_each(|value| option.check("parameter", value))?;
        }
        Ok(())
    }
}
