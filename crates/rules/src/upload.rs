//! What a client sends for a namespace: a group, rule files, or `PrometheusRule` resources.

use itertools::Itertools;
use serde::Deserialize;
use treering_core::{Error, Result};

use crate::{
    group::{Group, Language, check_tenant_bytes},
    text::nullable,
    yaml,
};

pub struct Upload {
    pub groups: Vec<Group>,
    /// A file stands for all of the namespace, and a lone group only for itself.
    pub is_file: bool,
    /// As mimirtool's files state it.
    pub namespace: Option<String>,
}

/// The places of a group, and of one of its rules. The patterns of one part can take a second to compile.
#[derive(Clone, Copy)]
pub struct Part {
    pub group: usize,
    pub rule: Option<usize>,
}

impl Upload {
    /// Reads a group, or the documents of a rule file. Nothing is compiled before [`Self::check`].
    pub fn parse(text: &str) -> Result<Self> {
        let upload = Self::read(text.trim_start_matches('\u{feff}'))
            .map_err(|cause| Error::Invalid(format!("the rules cannot be read: {cause}")))?;
        check_tenant_bytes(&upload.groups)?;
        match upload.groups.iter().map(|group| &group.name).duplicates().next() {
            Some(name) => Err(Error::Invalid(format!("group {name:?}: it is there twice"))),
            None => Ok(upload),
        }
    }

    /// Each group's settings, and then each of its rules.
    pub fn parts(&self) -> Vec<Part> {
        let of_group = |(group, Group { rules, .. }): (usize, &Group)| {
            let rules = (0..rules.len()).map(Some);
            [None].into_iter().chain(rules).map(move |rule| Part { group, rule })
        };
        self.groups.iter().enumerate().flat_map(of_group).collect()
    }

    pub fn check(&self, language: Language, Part { group, rule }: Part) -> Result<()> {
        let group = &self.groups[group];
        let verdict =
            rule.map_or_else(|| group.check_settings(), |at| group.check_rule(language, at));
        verdict.map_err(|cause| Error::Invalid(format!("group {:?}: {cause}", group.name)))
    }

    fn read(text: &str) -> Result<Self, Box<dyn std::error::Error>> {
        let mut upload = Self { groups: Vec::new(), is_file: false, namespace: None };
        let mut reader = yaml::Reader::new(text)?;
        while let Some(document) = reader.next_document()? {
            let file: File = if document.is_null() {
                continue;
            } else if document.has_key("spec") {
                document.read::<Resource>()?.spec
            } else if document.has_key("groups") {
                document.read()?
            } else {
                upload.groups.push(document.read()?);
                continue;
            };
            upload.groups.extend(file.groups);
            upload.is_file = true;
            if let Some(stated) = file.namespace
                && *upload.namespace.get_or_insert_with(|| stated.clone()) != stated
            {
                return Err("a file may hold only one namespace".into());
            }
        }
        if upload.groups.is_empty() && !upload.is_file {
            return Err("there is neither a group nor a list of groups".into());
        }
        Ok(upload)
    }
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    namespace: Option<String>,
    #[serde(default, deserialize_with = "nullable")]
    groups: Vec<Group>,
}

/// The Prometheus Operator's `PrometheusRule`.
#[derive(Deserialize)]
struct Resource {
    #[serde(deserialize_with = "nullable")]
    spec: File,
}
