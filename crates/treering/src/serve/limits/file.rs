//! The file's blocks of settings, before the settings are read.

use std::{collections::BTreeMap, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{Error, IgnoredAny, MapAccess, Visitor},
};
use serde_norway::{Mapping, Value};
use treering_core::relabel::GivenRule;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct File {
    /// For all tenants.
    #[serde(alias = "limits_config")]
    pub limits: Block,
    pub overrides: BTreeMap<String, Block>,
}

/// The tenants that a file names.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Names {
    pub overrides: BTreeMap<String, IgnoredAny>,
}

/// Settings by name. The fields of rules for relabelling keep their text, whatever it looks like.
#[derive(Default)]
pub struct Block(pub Mapping);

impl<'de> Deserialize<'de> for Block {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Block {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("a map of settings")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(name) = map.next_key::<String>()? {
            let value: Value = if name == "metric_relabel_configs" {
                let rules = map.next_value::<Option<Vec<GivenRule>>>()?;
                serde_norway::to_value(rules).map_err(Error::custom)?
            } else {
                map.next_value()?
            };
            self.0.insert(name.into(), value);
        }
        Ok(self)
    }
}
