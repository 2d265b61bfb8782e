//! The credentials file, and whom it takes a request's `Authorization` for.

use std::{collections::HashMap, path::Path, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use axum::http::{HeaderMap, StatusCode, header};
use base64::{Engine, prelude::BASE64_STANDARD};
use serde::Deserialize;
use sha2::{Digest, Sha256};
use treering_core::Tenant;

use super::{
    Denial,
    grants::{Grant, Identity, Right},
    oidc::{self, Provider},
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    credential: Option<Vec<Credential>>,
    #[serde(default)]
    oidc: Vec<oidc::Settings>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credential {
    token: Option<String>,
    user: Option<String>,
    password: Option<String>,
    /// What the audit log calls a token.
    name: Option<String>,
    #[serde(default)]
    tenants: Vec<String>,
    rights: Vec<Right>,
    selectors: Option<Vec<String>>,
}

/// Secrets are looked up by digest, so the time that it takes says nothing about them.
pub type Fingerprint = [u8; 32];

fn fingerprint(scheme: &str, secret: &[u8]) -> Fingerprint {
    Sha256::new_with_prefix(scheme).chain_update(secret).finalize().into()
}

/// A request's credentials.
#[derive(Clone)]
pub struct Presented {
    pub fingerprint: Fingerprint,
    /// A bearer token that has the shape of a JSON Web Token.
    signed: Option<Arc<str>>,
}

impl Presented {
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let (scheme, secret) =
            headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let secret = secret.trim();
        match scheme.to_ascii_lowercase().as_str() {
            "bearer" => Some(Self {
                fingerprint: fingerprint("bearer", secret.as_bytes()),
                signed: (secret.matches('.').count() == 2).then(|| secret.into()),
            }),
            "basic" => Some(Self {
                fingerprint: fingerprint("basic", &BASE64_STANDARD.decode(secret).ok()?),
                signed: None,
            }),
            _ => None,
        }
    }
}

/// What the file says.
pub struct Known {
    pub listed: HashMap<Fingerprint, Arc<Identity>>,
    providers: Vec<Provider>,
}

impl Known {
    pub fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).map_err(Into::into);
        text.and_then(|text| Self::parse(&text, None))
            .with_context(|| format!("cannot use the credentials in {}", path.display()))
    }

    /// Keeps the keys that `earlier` has fetched, since their provider may be down now.
    pub fn parse(text: &str, earlier: Option<&Self>) -> Result<Self> {
        // The parser's own message quotes the text, which may be a secret.
        let file: File = toml::from_str(text).map_err(|error| {
            let line = text[..error.span().map_or(0, |span| span.start)].matches('\n').count() + 1;
            anyhow!(
                "line {line} is wrong: each [[credential]] has a quoted token (or user and \
                 password), a list of tenants, a list of rights from read, write, rules, delete and \
                 admin, and perhaps a list of selectors. Each [[oidc]] has an issuer and an audience, \
                 and each [[oidc.grant]] has claims and those lists"
            )
        })?;
        ensure!(
            file.credential.is_some() || !file.oidc.is_empty(),
            "there is no [[credential]] and no [[oidc]]"
        );
        let mut listed = HashMap::new();
        for (number, credential) in (1..).zip(file.credential.unwrap_or_default()) {
            credential.add_to(&mut listed).with_context(|| format!("credential {number}"))?;
        }
        let mut providers = Vec::<Provider>::new();
        for (number, settings) in (1..).zip(file.oidc) {
            let earlier = earlier.map_or(&[][..], |known| &known.providers);
            let provider =
                Provider::new(settings, earlier).with_context(|| format!("oidc {number}"))?;
            let is_repeated = providers.iter().any(|other| other.issuer() == provider.issuer());
            ensure!(
                !is_repeated,
                "oidc {number} repeats an issuer: list its audiences in one entry"
            );
            providers.push(provider);
        }
        let listed = listed.into_iter().map(|(secret, identity)| (secret, Arc::new(identity)));
        Ok(Self { listed: listed.collect(), providers })
    }

    /// Fetches the key that signed a token, if it is new.
    pub async fn prepare(&self, presented: Option<&Presented>) {
        if let Some(Presented { fingerprint, signed: Some(token) }) = presented
            && !self.listed.contains_key(fingerprint)
        {
            oidc::prepare(&self.providers, fingerprint, token).await;
        }
    }

    pub fn identify(&self, presented: Option<&Presented>) -> Result<Arc<Identity>, Denial> {
        match presented {
            Some(secret) if let Some(identity) = self.listed.get(&secret.fingerprint) => {
                Ok(identity.clone())
            }
            Some(Presented { fingerprint, signed: Some(token) }) if !self.providers.is_empty() => {
                oidc::identify(&self.providers, fingerprint, token)
            }
            _ => {
                let needed = "a known bearer token, or user and password, is needed";
                Err((StatusCode::UNAUTHORIZED, needed.to_owned()))
            }
        }
    }
}

impl Credential {
    fn add_to(self, listed: &mut HashMap<Fingerprint, Identity>) -> Result<()> {
        let Self { token, user, password, name: label, tenants, rights, selectors } = self;
        let (secret, name) = match (token, user, password) {
            (Some(token), None, None) if !token.is_empty() => {
                let digest = BASE64_STANDARD.encode(&fingerprint("author", token.as_bytes())[..9]);
                (fingerprint("bearer", token.as_bytes()), format!("token {digest}"))
            }
            (None, Some(user), Some(password)) if !password.is_empty() => (
                fingerprint("basic", format!("{user}:{password}").as_bytes()),
                format!("user {user}"),
            ),
            _ => bail!("it needs either a token, or a user and a password"),
        };
        let grant = Grant::new(tenants, rights, selectors)?;
        grant.tenants.iter().try_for_each(|tenant| Tenant::new(tenant).map(drop))?;
        let identity =
            listed.entry(secret).or_insert(Identity { name, label: None, grants: Vec::new() });
        identity.label = identity.label.take().or(label);
        identity.grants.push(grant);
        Ok(())
    }
}
