//! `treering rules`.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result, bail};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde_json::Value;
use treering_core::Tenant;

use super::{Target, print, stored, table};
use crate::serve::TENANT_HEADER;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Store Prometheus rule files or PrometheusRule resources. Each replaces the namespace that it
    /// names, or else that of its file name.
    Load {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The rules are in LogQL, and not in PromQL.
        #[arg(long)]
        logql: bool,
        #[command(flatten)]
        owner: Owner,
    },
    /// Show each rule's state, and the node that evaluates it.
    List(Owner),
    /// Delete a namespace, or one of its groups.
    Delete {
        namespace: String,
        group: Option<String>,
        /// The rules are in LogQL, and not in PromQL.
        #[arg(long)]
        logql: bool,
        #[command(flatten)]
        owner: Owner,
    },
}

#[derive(clap::Args)]
struct Owner {
    /// Whose rules [default: the credentials' one tenant, or else anonymous].
    #[arg(long, env = "TREERING_TENANT", value_parser = Tenant::new)]
    tenant: Option<Tenant>,
    #[command(flatten)]
    target: Target,
}

impl Owner {
    fn request(&self, method: Method, path: &str) -> Result<RequestBuilder> {
        let tenant = self.tenant.as_ref().map_or("", Tenant::as_str);
        Ok(self.target.request(method, path)?.header(TENANT_HEADER, tenant))
    }

    async fn change(&self, request: RequestBuilder) -> Result<()> {
        stored(self.target.reach(request).await?, StatusCode::ACCEPTED).await
    }
}

fn path(logql: bool, names: impl IntoIterator<Item = String>) -> String {
    let mut url = url::Url::parse("http://node").expect("it is a URL");
    url.set_path(if logql { "/loki/api/v1/rules" } else { "/prometheus/config/v1/rules" });
    url.path_segments_mut().expect("it has a path").extend(names);
    url.path().into()
}

pub async fn run(Args { action }: Args) -> Result<()> {
    match action {
        Action::Load { files, logql, owner } => load(files, logql, &owner).await,
        Action::List(owner) => list(&owner).await,
        Action::Delete { namespace, group, logql, owner } => {
            let path = path(logql, [namespace].into_iter().chain(group));
            owner.change(owner.request(Method::DELETE, &path)?).await?;
            print("Deleted.")
        }
    }
}

async fn load(files: Vec<PathBuf>, logql: bool, owner: &Owner) -> Result<()> {
    let mut namespaces = BTreeMap::new();
    for file in files {
        let shown = file.display().to_string();
        let text =
            std::fs::read_to_string(&file).with_context(|| format!("cannot read {shown}"))?;
        let stated = treering_rules::check_file(&text, logql).with_context(|| shown.clone())?;
        let stem = || file.file_stem().unwrap_or_default().to_string_lossy().into();
        let namespace: String = stated.unwrap_or_else(stem);
        if let Some((other, _)) = namespaces.insert(namespace.clone(), (shown.clone(), text)) {
            bail!("{other} and {shown} are both namespace {namespace}: add `namespace:` to one");
        }
    }
    for (namespace, (file, text)) in namespaces {
        let request = owner.request(Method::POST, &path(logql, [namespace.clone()]))?;
        owner.change(request.body(text)).await.with_context(|| file.clone())?;
        print(format!("Stored {file} as namespace {namespace}."))?;
    }
    Ok(())
}

async fn list(owner: &Owner) -> Result<()> {
    let request = owner.request(Method::GET, "/api/v1/rules?exclude_alerts=true&language=all")?;
    let reply: Value = owner.target.send(request).await?.json().await?;
    let items = |list: &Value| list.as_array().cloned().unwrap_or_default();
    let mut rows = Vec::new();
    for group in items(&reply["data"]["groups"]) {
        for rule in items(&group["rules"]) {
            let cells = [&group["file"], &group["name"], &rule["name"], &rule["state"]];
            let cells =
                cells.into_iter().chain([&rule["evaluator"], &rule["health"], &rule["lastError"]]);
            rows.push(cells.map(|cell| cell.as_str().unwrap_or_default().to_owned()).collect());
        }
    }
    print(table(&["Namespace", "Group", "Rule", "State", "Evaluator", "Health", "Error"], rows))
}
