//! A rule as a user writes it in YAML, where Prometheus takes any scalar for its text.

use serde::{Deserialize, Deserializer, Serialize};

/// Read from YAML's text, this serializes to what a [`super::Relabel`] is read from. A value that has
/// been parsed already would not do: `1.10` is then no longer told from `1.1`.
#[derive(Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct GivenRule {
    #[serde(skip_serializing_if = "Option::is_none")]
    source_labels: Option<Vec<String>>,
    #[serde(deserialize_with = "text", skip_serializing_if = "Option::is_none")]
    separator: Option<String>,
    #[serde(deserialize_with = "text", skip_serializing_if = "Option::is_none")]
    regex: Option<String>,
    #[serde(deserialize_with = "text", skip_serializing_if = "Option::is_none")]
    target_label: Option<String>,
    #[serde(deserialize_with = "text", skip_serializing_if = "Option::is_none")]
    replacement: Option<String>,
    #[serde(deserialize_with = "lowercase_text", skip_serializing_if = "Option::is_none")]
    action: Option<String>,
}

/// A field that is there without a value is empty, and does not have its default.
fn text<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    Ok(Some(Option::deserialize(from)?.unwrap_or_default()))
}

fn lowercase_text<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    Ok(text(from)?.map(|text| text.to_lowercase()))
}
