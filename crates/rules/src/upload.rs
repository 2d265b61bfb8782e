//! What a client sends for a namespace: a group, rule files, or `PrometheusRule` resources.

use std::collections::BTreeSet;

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

impl Upload {
    /// Reads and checks a group, or the documents of a rule file.
    pub fn parse(text: &str, language: Language) -> Result<Self> {
        let upload = Self::read(text.trim_start_matches('\u{feff}'))
            .map_err(|cause| Error::Invalid(format!("the rules cannot be read: {cause}")))?;
        check_tenant_bytes(&upload.groups)?;
        let mut names = BTreeSet::new();
        for group in &upload.groups {
            let unique = names.insert(&group.name).then_some(()).ok_or("it is there twice".into());
            (unique.and_then(|()| group.check(language)))
                .map_err(|cause| Error::Invalid(format!("group {:?}: {cause}", group.name)))?;
        }
        Ok(upload)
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
