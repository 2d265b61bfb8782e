//! Single sign-on: checks the tokens that an OpenID Connect provider has signed.

use std::{
    path::PathBuf,
    sync::{Arc, Weak},
};

use anyhow::{Context, Result, ensure};
use axum::http::StatusCode;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use jsonwebtoken::{Algorithm, Header, Validation, errors::ErrorKind};
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use serde::Deserialize;
use serde_json::Value;

use super::{
    Denial,
    claims::{self, Mapping},
    file::Fingerprint,
    grants::{Grant, Identity},
    keys::{Fetched, Key, Keys, Origin},
};

/// A node's clock may be this wrong.
const LEEWAY_SECS: u64 = 90;
/// Checking a signature and mapping claims costs more than a small write does.
const REMEMBERED_TOKENS: usize = 4096;
/// A token with many groups gives as many grants, each of which may have compiled patterns.
const REMEMBERED_BYTES: usize = 64 << 20;
/// A token that takes more than one shard's share is not remembered.
const SHARDS: usize = 4;
/// The algorithms with a public key. With a shared secret, whoever can check a token can make one.
const ALGORITHMS: [Algorithm; 9] = {
    use Algorithm::*;
    [RS256, RS384, RS512, PS256, PS384, PS512, ES256, ES384, EdDSA]
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    issuer: String,
    audience: Audience,
    jwks_url: Option<String>,
    tls_ca: Option<PathBuf>,
    #[serde(default)]
    grant: Vec<claims::Settings>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Audience {
    One(String),
    Any(Vec<String>),
}

pub struct Provider {
    audiences: Vec<String>,
    keys: Arc<Keys>,
    mappings: Vec<Mapping>,
    verified: Remembered,
}

#[derive(Clone)]
struct Verified {
    identity: Arc<Identity>,
    expires_secs: u64,
    /// The token is checked again once the provider's keys have changed.
    keys: Weak<[Key]>,
}

type Remembered = Cache<Fingerprint, Verified, ByMemory>;

#[derive(Clone)]
struct ByMemory;

impl Weighter<Fingerprint, Verified> for ByMemory {
    fn weight(&self, _: &Fingerprint, verified: &Verified) -> u64 {
        let grants: usize = verified.identity.grants.iter().map(Grant::memory_bytes).sum();
        grants.max(REMEMBERED_BYTES / REMEMBERED_TOKENS) as u64
    }
}

fn none_remembered() -> Remembered {
    let mut options = OptionsBuilder::new();
    options.shards(SHARDS).estimated_items_capacity(REMEMBERED_TOKENS);
    let options = options.weight_capacity(REMEMBERED_BYTES as u64).build().expect("all are set");
    Cache::with_options(options, ByMemory, Default::default(), Default::default())
}

type Verdict = Result<Verified, Denial>;

/// What a token says of itself, before its signature is checked.
struct Unchecked<'a> {
    provider: &'a Provider,
    header: Header,
}

impl Provider {
    pub fn new(settings: Settings, earlier: &[Self]) -> Result<Self> {
        let Settings { issuer, audience, jwks_url, tls_ca, grant } = settings;
        let audiences = match audience {
            Audience::One(name) => vec![name],
            Audience::Any(names) => names,
        };
        ensure!(audiences.iter().any(|name| !name.is_empty()), "it needs an audience");
        ensure!(!grant.is_empty(), "it has no [[oidc.grant]], so its tokens would allow nothing");
        let mappings = (1..).zip(grant).map(|(number, settings)| {
            Mapping::new(settings).with_context(|| format!("grant {number}"))
        });
        let mappings = mappings.collect::<Result<_>>()?;
        let jwks_url = jwks_url.map(|text| text.parse()).transpose().context("jwks_url")?;
        let origin = Origin { issuer, jwks_url, tls_ca };
        let keys = match earlier.iter().find(|provider| provider.keys.origin == origin) {
            Some(provider) => provider.keys.clone(),
            None => Keys::follow(origin)?,
        };
        Ok(Self { audiences, keys, mappings, verified: none_remembered() })
    }

    pub fn issuer(&self) -> &str {
        &self.keys.origin.issuer
    }

    fn remembered(&self, fingerprint: &Fingerprint) -> Option<Arc<Identity>> {
        let Verified { identity, expires_secs, keys } = self.verified.get(fingerprint)?;
        let is_good = jsonwebtoken::get_current_timestamp()
            <= expires_secs.saturating_add(LEEWAY_SECS)
            && keys.ptr_eq(&Arc::downgrade(&self.keys.fetched().keys));
        is_good.then_some(identity)
    }

    /// `None` if none of the keys has signed it.
    fn verify(&self, token: &str, header: &Header, keys: &Arc<[Key]>) -> Option<Verdict> {
        let mut validation = Validation::new(header.alg);
        validation.set_required_spec_claims(&["exp", "iss", "aud", "sub"]);
        validation.set_issuer(&[self.issuer()]);
        validation.set_audience(&self.audiences);
        validation.validate_nbf = true;
        validation.leeway = LEEWAY_SECS;
        let mut attempts = possible_signers(keys, header)
            .map(|key| jsonwebtoken::decode::<Value>(token, &key.key, &validation));
        let is_by_another_key = |error: &jsonwebtoken::errors::Error| {
            matches!(error.kind(), ErrorKind::InvalidSignature | ErrorKind::InvalidAlgorithm)
        };
        Some(match attempts.find(|attempt| !attempt.as_ref().is_err_and(is_by_another_key))? {
            Ok(decoded) => self.grant(&decoded.claims, keys),
            Err(error) => Err(refusal(self.explain(error.kind()))),
        })
    }

    fn grant(&self, claims: &Value, keys: &Arc<[Key]>) -> Verdict {
        // The library takes one that is no number for none.
        if !claims["nbf"].is_null() && !claims["nbf"].is_number() {
            return Err(refusal("lacks a valid nbf claim"));
        }
        let subject = claims["sub"].as_str().unwrap_or_default();
        let label = ["email", "preferred_username"].iter().find_map(|&name| claims[name].as_str());
        let grants =
            Vec::from_iter(self.mappings.iter().flat_map(|mapping| mapping.grants(claims)));
        if grants.is_empty() {
            let cause = "the token is good, but no [[oidc.grant]] matches its claims";
            return Err((StatusCode::FORBIDDEN, cause.into()));
        }
        let name = format!("{subject} of {}", self.issuer());
        Ok(Verified {
            identity: Arc::new(Identity { name, label: label.map(Into::into), grants }),
            expires_secs: claims["exp"].as_f64().unwrap_or_default() as u64,
            keys: Arc::downgrade(keys),
        })
    }

    fn explain(&self, fault: &ErrorKind) -> String {
        match fault {
            ErrorKind::ExpiredSignature => "has expired".into(),
            ErrorKind::ImmatureSignature => "is not valid yet".into(),
            ErrorKind::InvalidAudience => {
                format!("is not for the audience {}", self.audiences.join(" or "))
            }
            ErrorKind::MissingRequiredClaim(name) => format!("lacks a valid {name} claim"),
            _ => "is malformed".into(),
        }
    }
}

fn refusal(fault: impl std::fmt::Display) -> Denial {
    (StatusCode::UNAUTHORIZED, format!("the token {fault}"))
}

fn possible_signers<'a>(keys: &'a [Key], header: &'a Header) -> impl Iterator<Item = &'a Key> {
    keys.iter().filter(|key| header.kid.is_none() || key.id == header.kid)
}

impl<'a> Unchecked<'a> {
    fn of(providers: &'a [Provider], token: &str) -> Result<Self, Denial> {
        let json_of = |part: usize| {
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(part)?).ok()?;
            serde_json::from_slice::<Value>(&bytes).ok()
        };
        let claims = json_of(1).ok_or_else(|| refusal("is unknown, and no JSON Web Token"))?;
        // RFC 7515 has a reader refuse extensions that it does not know, which the library overlooks.
        if json_of(0).is_some_and(|header| header.get("crit").is_some()) {
            return Err(refusal("has a crit header, and no extension is supported"));
        }
        let header = jsonwebtoken::decode_header(token).ok();
        let header = header.filter(|header| ALGORITHMS.contains(&header.alg));
        let header =
            header.ok_or_else(|| refusal(format!("must be signed with one of {ALGORITHMS:?}")))?;
        let provider = providers.iter().find(|provider| claims["iss"] == provider.issuer());
        let unknown =
            || refusal(format!("has the unknown issuer {:.200}", claims["iss"].to_string()));
        Ok(Self { provider: provider.ok_or_else(unknown)?, header })
    }
}

fn remembered(providers: &[Provider], fingerprint: &Fingerprint) -> Option<Arc<Identity>> {
    providers.iter().find_map(|provider| provider.remembered(fingerprint))
}

/// Asks a token's issuer for its keys if no known one has signed the token. A new key need not have a
/// new name, or any.
pub async fn prepare(providers: &[Provider], fingerprint: &Fingerprint, token: &str) {
    if remembered(providers, fingerprint).is_none()
        && let Ok(Unchecked { provider, header }) = Unchecked::of(providers, token)
    {
        match provider.verify(token, &header, &provider.keys.fetched().keys) {
            Some(Ok(verified)) => provider.verified.insert(*fingerprint, verified),
            Some(Err(_)) => {}
            None => provider.keys.refresh().await,
        }
    }
}

pub fn identify(
    providers: &[Provider],
    fingerprint: &Fingerprint,
    token: &str,
) -> Result<Arc<Identity>, Denial> {
    if let Some(identity) = remembered(providers, fingerprint) {
        return Ok(identity);
    }
    let Unchecked { provider, header } = Unchecked::of(providers, token)?;
    let Fetched { keys, failure } = provider.keys.fetched();
    let Some(verdict) = provider.verify(token, &header, &keys) else {
        return Err(if failure.is_some() {
            // The sender will retry, so that its records are not lost.
            let cause = format!("the keys of {} cannot be fetched now", provider.issuer());
            (StatusCode::SERVICE_UNAVAILABLE, cause)
        } else if possible_signers(&keys, &header).next().is_some() {
            refusal("has a wrong signature")
        } else {
            refusal("is signed by a key that its issuer does not publish")
        });
    };
    let verified = verdict?;
    provider.verified.insert(*fingerprint, verified.clone());
    Ok(verified.identity)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::serve::access::Right;

    #[test]
    fn remembered_tokens_are_bounded_by_their_memory() {
        let selectors = Some(vec![r#"{team=~"cart-[a-z]+-.+-x"}"#.into()]);
        let grant = || Grant::new(vec!["prod".into()], vec![Right::Read], selectors.clone());
        let grants = Vec::from_iter((0..200).map(|_| grant().unwrap()));
        // A node was measured to hold this much for each such token.
        let token_bytes = 180 << 10;
        let identity = Arc::new(Identity { name: String::new(), label: None, grants });
        let verified = Verified { identity, expires_secs: 0, keys: Weak::<[Key; 0]>::new() };
        let remembered = none_remembered();
        (0..1000).for_each(|_| remembered.insert(rand::random(), verified.clone()));
        assert!((1..REMEMBERED_BYTES * 3 / 2).contains(&(remembered.len() * token_bytes)));
    }
}
