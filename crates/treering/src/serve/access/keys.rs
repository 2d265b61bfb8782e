//! An identity provider's signing keys, which a node keeps fresh.
//!
//! While the provider is down the last keys stay in use, so that its outage stops no one who has a token.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use jsonwebtoken::{
    DecodingKey,
    jwk::{AlgorithmParameters, EllipticCurve, Jwk, PublicKeyUse},
};
use parking_lot::RwLock;
use serde_json::Value;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use url::{Host, Url};

/// A key that the provider withdraws is refused after at most this long.
const REFRESH_EVERY: Duration = Duration::from_secs(60);
/// Anyone can send a token that no known key has signed, and must not flood the provider through us.
const LEAST_GAP: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DOCUMENT_BYTES: usize = 1 << 20;

/// Where the keys come from.
#[derive(Clone, PartialEq)]
pub struct Origin {
    pub issuer: String,
    /// Without this, the issuer's discovery document names it.
    pub jwks_url: Option<Url>,
    pub tls_ca: Option<PathBuf>,
}

pub struct Key {
    pub id: Option<String>,
    pub key: DecodingKey,
    /// As the provider published it.
    published: Value,
}

#[derive(Clone, Default)]
pub struct Fetched {
    /// Is replaced only when the keys change.
    pub keys: Arc<[Key]>,
    /// Why the last fetch failed, if it did.
    pub failure: Option<Arc<str>>,
}

pub struct Keys {
    pub origin: Origin,
    fetched: RwLock<Fetched>,
    /// How many fetches have been asked for, and how many of those a finished fetch began after.
    asked: watch::Sender<u64>,
    served: watch::Sender<u64>,
}

impl Keys {
    /// Fetches them at once, and then until they are dropped.
    pub fn follow(origin: Origin) -> Result<Arc<Self>> {
        check_url(&origin.issuer.parse().context("the issuer is not a URL")?)?;
        origin.jwks_url.iter().try_for_each(check_url)?;
        new_client(origin.tls_ca.as_deref())?;
        let keys = Arc::new(Self {
            origin,
            fetched: RwLock::default(),
            asked: watch::Sender::new(0),
            served: watch::Sender::new(0),
        });
        tokio::spawn(keep_fetching(Arc::downgrade(&keys), keys.asked.subscribe()));
        Ok(keys)
    }

    pub fn fetched(&self) -> Fetched {
        self.fetched.read().clone()
    }

    /// Waits for a fetch that begins from now on.
    pub async fn refresh(&self) {
        let mut turn = 0;
        self.asked.send_modify(|asked| {
            *asked += 1;
            turn = *asked;
        });
        _ = self.served.subscribe().wait_for(|&served| served >= turn).await;
    }

    fn take(&self, outcome: Result<Vec<Key>>) {
        let issuer = self.origin.issuer.clone();
        let mut fetched = self.fetched.write();
        let failure = outcome.as_ref().err().map(|error| format!("{error:#}").into());
        if let Some(cause) = failure.as_ref().filter(|_| failure != fetched.failure) {
            tracing::error!(issuer, "cannot fetch the identity provider's keys: {cause}");
        }
        metrics::gauge!("treering_oidc_fetch_failed", "issuer" => issuer)
            .set(u8::from(failure.is_some()));
        fetched.failure = failure;
        if let Ok(keys) = outcome
            && keys
                .iter()
                .map(|key| &key.published)
                .ne(fetched.keys.iter().map(|key| &key.published))
        {
            fetched.keys = keys.into();
        }
    }
}

async fn keep_fetching(keys: Weak<Keys>, mut asked: watch::Receiver<u64>) {
    while let Some(keys) = keys.upgrade() {
        let turn = *asked.borrow_and_update();
        let outcome = timeout(FETCH_TIMEOUT, fetch(&keys.origin)).await;
        keys.take(outcome.context("the provider does not answer").flatten());
        keys.served.send_replace(turn);
        drop(keys);
        sleep(LEAST_GAP).await;
        _ = timeout(REFRESH_EVERY - LEAST_GAP, asked.changed()).await;
    }
}

fn new_client(authority: Option<&Path>) -> Result<reqwest::Client> {
    let builder = crate::client::http_builder(authority)?;
    Ok(builder.redirect(reqwest::redirect::Policy::none()).build()?)
}

async fn fetch(origin: &Origin) -> Result<Vec<Key>> {
    // The authorities are read each time, since their file may have been replaced.
    let authority = origin.tls_ca.clone();
    let client = &tokio::task::spawn_blocking(move || new_client(authority.as_deref())).await??;
    let url = match &origin.jwks_url {
        Some(url) => url.clone(),
        None => discover(client, &origin.issuer).await?,
    };
    let document = get_json(client, url.as_str()).await?;
    let published = document["keys"].as_array().with_context(|| format!("{url} lists no keys"))?;
    // A provider may also publish keys for encryption, or of kinds that are unknown here.
    let usable = |published: &Value| {
        let jwk = serde_json::from_value::<Jwk>(published.clone()).ok()?;
        let is_for_signing =
            matches!(jwk.common.public_key_use, None | Some(PublicKeyUse::Signature));
        let key = public_key(&jwk).filter(|_| is_for_signing)?;
        Some(Key { id: jwk.common.key_id, key, published: published.clone() })
    };
    Ok(published.iter().filter_map(usable).collect())
}

/// Some providers put a byte for the sign before a key's numbers, or leave out a coordinate's leading
/// zeros. The library takes only the one form that RFC 7518 gives.
fn public_key(jwk: &Jwk) -> Option<DecodingKey> {
    let number = |text: &str, least_bytes: usize| {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.trim_end_matches('=')).ok()?;
        let digits = &bytes[bytes.iter().position(|&byte| byte != 0)?..];
        let zeros = vec![0; least_bytes.saturating_sub(digits.len())];
        Some(BASE64_URL_SAFE_NO_PAD.encode([&zeros, digits].concat()))
    };
    let key = match &jwk.algorithm {
        AlgorithmParameters::RSA(key) => {
            DecodingKey::from_rsa_components(&number(&key.n, 0)?, &number(&key.e, 0)?)
        }
        AlgorithmParameters::EllipticCurve(key) => {
            let width = if key.curve == EllipticCurve::P384 { 48 } else { 32 };
            DecodingKey::from_ec_components(&number(&key.x, width)?, &number(&key.y, width)?)
        }
        AlgorithmParameters::OctetKeyPair(_) => DecodingKey::from_jwk(jwk),
        AlgorithmParameters::OctetKey(_) => return None,
    };
    key.ok()
}

async fn discover(client: &reqwest::Client, issuer: &str) -> Result<Url> {
    let url = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
    let document = get_json(client, &url).await?;
    ensure!(document["issuer"] == issuer, "{url} names the issuer {}", document["issuer"]);
    let keys_url = document["jwks_uri"].as_str().and_then(|text| text.parse().ok());
    let keys_url = keys_url.with_context(|| format!("{url} has no jwks_uri"))?;
    check_url(&keys_url).map(|()| keys_url)
}

async fn get_json(client: &reqwest::Client, url: &str) -> Result<Value> {
    let mut reply = client.get(url).send().await?;
    ensure!(reply.status().is_success(), "{url} answers {}", reply.status());
    let mut body = Vec::new();
    while let Some(chunk) = reply.chunk().await? {
        body.extend_from_slice(&chunk);
        ensure!(body.len() <= MAX_DOCUMENT_BYTES, "{url} has over {MAX_DOCUMENT_BYTES} bytes");
    }
    serde_json::from_slice(&body).with_context(|| format!("{url} is not JSON"))
}

/// Whoever can alter the keys on their way can sign in as anyone.
fn check_url(url: &Url) -> Result<()> {
    let is_loopback = match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    };
    let is_safe = url.scheme() == "https" || url.scheme() == "http" && is_loopback;
    ensure!(is_safe, "{url} must use https, since it is not on this machine");
    Ok(())
}
