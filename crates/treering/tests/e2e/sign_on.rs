//! Tokens of an OpenID Connect provider, which is a stand-in here. `deploy/check.sh` uses a real one.

use std::{
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use axum::{Json, Router, http::StatusCode, routing::get};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use parking_lot::Mutex;
use rcgen::SigningKey;
use reqwest::blocking::RequestBuilder;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ServerConfig, crypto::aws_lc_rs},
};

use crate::{
    harness::{Cluster, HTTP, TREERING, eventually, now_millis, signal, stand_in, write_file},
    senders::{deliver, remote_write, series},
};

struct Signer {
    id: Option<&'static str>,
    pair: rcgen::KeyPair,
}

impl Signer {
    fn new(id: &'static str) -> Self {
        Self { id: Some(id), pair: rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap() }
    }

    fn published(&self) -> Value {
        let point = BASE64.encode(self.pair.public_key_raw());
        json!({"kty": "OKP", "crv": "Ed25519", "kid": self.id, "x": point})
    }

    fn sign(&self, claims: &Value) -> String {
        self.sign_with(&json!({"alg": "EdDSA", "kid": self.id}), claims)
    }

    fn sign_with(&self, header: &Value, claims: &Value) -> String {
        let signed = [header, claims].map(|part| BASE64.encode(part.to_string())).join(".");
        format!("{signed}.{}", BASE64.encode(self.pair.sign(signed.as_bytes()).unwrap()))
    }
}

struct Provider {
    issuer: String,
    /// `None` while it is down.
    keys: Arc<Mutex<Option<Vec<Value>>>>,
    fetches: Arc<AtomicUsize>,
    runtime: tokio::runtime::Runtime,
}

impl Provider {
    fn start(keys: Option<Vec<Value>>) -> Self {
        let keys = Arc::new(Mutex::new(keys));
        let fetches = Arc::new(AtomicUsize::new(0));
        let discover = async |headers: axum::http::HeaderMap| {
            let issuer = format!("http://{}", headers["host"].to_str().unwrap());
            Json(json!({"issuer": issuer, "jwks_uri": format!("{issuer}/keys")}))
        };
        let list = {
            let keys = keys.clone();
            let fetches = fetches.clone();
            async move |headers: axum::http::HeaderMap| {
                fetches.fetch_add(1, SeqCst);
                // As a web firewall does.
                headers.get("user-agent").ok_or(StatusCode::FORBIDDEN)?;
                let keys = keys.lock().clone().ok_or(StatusCode::BAD_GATEWAY);
                keys.map(|keys| Json(json!({"keys": keys})))
            }
        };
        let routes = Router::new().route("/.well-known/openid-configuration", get(discover));
        let (runtime, issuer) = stand_in(routes.route("/keys", get(list)));
        Self { issuer, keys, fetches, runtime }
    }

    fn credentials(&self) -> String {
        let grants = r#"
            [[oidc.grant]]
            claims = {groups = "sre"}
            tenants = ["*"]
            rights = ["read", "write", "rules", "admin"]

            [[oidc.grant]]
            claims = {groups = "team-(.+)"}
            tenants = ["prod"]
            rights = ["read"]
            selectors = ['{team="$1"}']
        "#;
        format!("[[oidc]]\nissuer = '{}'\naudience = 'treering'\n{grants}", self.issuer)
    }

    fn cluster(&self) -> Cluster {
        let dir = tempfile::tempdir().unwrap();
        let file = write_file(dir.path(), "credentials.toml", &self.credentials());
        Cluster::start_in(dir, 1, &[("TREERING_CREDENTIALS", &file)])
    }

    fn claims(&self, groups: &[&str]) -> Value {
        json!({
            "iss": self.issuer, "aud": ["grafana", "treering"], "sub": "u-17", "email": "ann@example.com",
            "exp": now_millis() / 1000 + 3600, "groups": groups,
        })
    }
}

/// Does not retry a 503.
fn teams_seen(cluster: &Cluster, token: &str) -> (u16, String) {
    let request = HTTP.get(format!("{}/api/v1/label/team/values", cluster.url(0)));
    let reply = request.bearer_auth(token).header("X-Scope-OrgID", "prod").send().unwrap();
    (reply.status().as_u16(), reply.text().unwrap())
}

fn await_status(cluster: &Cluster, token: &str, status: u16) -> String {
    eventually("a status", || Some(teams_seen(cluster, token)).filter(|reply| reply.0 == status)).1
}

#[test]
fn a_tokens_claims_give_its_rights_and_a_bad_token_is_told_its_fault() {
    let signer = Signer::new("first");
    let shared_secret = json!({"kty": "oct", "kid": "shared", "k": BASE64.encode("secret")});
    let provider =
        Provider::start(Some(vec![json!({"kty": "new"}), shared_secret, signer.published()]));
    let cluster = provider.cluster();
    let url = cluster.url(0);
    let sre = signer.sign(&provider.claims(&["sre"]));
    let loads = ["cart", "pay", "bank"]
        .map(|team| series(&[("__name__", "load"), ("team", team)], &[(now_millis(), 1.0)]));
    let write = || remote_write(url, loads.to_vec()).header("X-Scope-OrgID", "prod");
    assert_eq!(deliver(write().bearer_auth(&sre)).0, 204);
    assert!(await_status(&cluster, &sre, 200).contains(r#"["bank","cart","pay"]"#));
    let member = signer.sign(&provider.claims(&["team-cart", "team-pay", "team-.*", "staff"]));
    assert!(await_status(&cluster, &member, 200).contains(r#"["cart","pay"]"#));
    assert_eq!(deliver(write().bearer_auth(&member)).0, 403);

    let changed = |name: &str, value: Value| {
        let mut claims = provider.claims(&["sre"]);
        claims[name] = value;
        claims.as_object_mut().unwrap().retain(|_, value| !value.is_null());
        signer.sign(&claims)
    };
    let now = now_millis() / 1000;
    let [header, _, signature] = Vec::from_iter(member.split('.')).try_into().unwrap();
    let payload = sre.split('.').nth(1).unwrap();
    let symmetric = Header { kid: Some("shared".into()), ..Header::new(Algorithm::HS256) };
    let symmetric = jsonwebtoken::encode(
        &symmetric,
        &provider.claims(&["sre"]),
        &EncodingKey::from_secret(b"secret"),
    );
    let extended = json!({"alg": "EdDSA", "kid": "first", "crit": ["bound"], "bound": "a device"});
    for (token, status, cause) in [
        (signer.sign_with(&extended, &provider.claims(&["sre"])), 401, "crit header"),
        (changed("exp", json!(now - 600)), 401, "has expired"),
        (changed("exp", Value::Null), 401, "lacks a valid exp"),
        (changed("exp", json!("never")), 401, "lacks a valid exp"),
        (changed("nbf", json!(now + 3000)), 401, "not valid yet"),
        (changed("nbf", json!("tomorrow")), 401, "lacks a valid nbf"),
        (changed("aud", json!("grafana")), 401, "not for the audience treering"),
        (changed("aud", Value::Null), 401, "lacks a valid aud"),
        (changed("iss", json!("https://example.com")), 401, "unknown issuer"),
        (changed("groups", json!(["staff"])), 403, "no [[oidc.grant]] matches"),
        (format!("{header}.{payload}.{signature}"), 401, "wrong signature"),
        (format!("{}.{payload}.", BASE64.encode(r#"{"alg":"none"}"#)), 401, "must be signed"),
        (symmetric.unwrap(), 401, "must be signed"),
        (Signer::new("first").sign(&provider.claims(&["sre"])), 401, "wrong signature"),
        ("a.b.c".into(), 401, "no JSON Web Token"),
    ] {
        let reply = teams_seen(&cluster, &token);
        assert!(reply.0 == status && reply.1.contains(cause), "{cause}: {reply:?}");
    }

    // A remembered token lapses too. Nodes allow for 90 s of skew.
    let lapsing = changed("exp", json!(now_millis() / 1000 - 87));
    assert!(await_status(&cluster, &lapsing, 401).contains("has expired"));

    let store = |group: &'static str| {
        let request = HTTP.post(format!("{url}/config/v1/rules/ns")).body(group);
        deliver(request.bearer_auth(&sre).header("X-Scope-OrgID", "prod"))
    };
    assert_eq!(store("{name: g, rules: []}").0, 202);
    assert!(store("{name: g, source_tenants: [a], rules: []}").1.contains("sign-on token"));
    let log = std::fs::read_to_string(cluster.dir.path().join("node-0.log")).unwrap();
    let names_author =
        |line: &str| line.contains("u-17 of http") && line.contains("ann@example.com");
    assert!(log.lines().any(names_author) && !log.contains(payload), "{log}");
}

#[test]
fn keys_may_rotate_and_their_provider_may_be_down() {
    let [old, new, unknown] = ["old", "new", "unknown"].map(Signer::new);
    let provider = Provider::start(None);
    let cluster = provider.cluster();
    let [by_old, by_new, by_unknown] =
        [&old, &new, &unknown].map(|key| key.sign(&provider.claims(&["sre"])));
    assert!(await_status(&cluster, &by_old, 503).contains("cannot be fetched"));

    *provider.keys.lock() = Some(vec![old.published()]);
    await_status(&cluster, &by_old, 200);
    *provider.keys.lock() = Some(vec![new.published()]);
    assert_ne!(teams_seen(&cluster, &by_new).0, 401);
    await_status(&cluster, &by_new, 200);
    assert!(await_status(&cluster, &by_old, 401).contains("does not publish"));

    let forged = Signer::new("new").sign(&provider.claims(&["sre"]));
    let began = std::time::Instant::now();
    let before = provider.fetches.load(SeqCst);
    std::thread::scope(|scope| {
        for token in [&by_unknown, &forged].repeat(30) {
            scope.spawn(|| (0..3).for_each(|_| drop(await_status(&cluster, token, 401))));
        }
    });
    let fetches = provider.fetches.load(SeqCst) - before;
    assert!(fetches as u64 <= 2 + began.elapsed().as_secs(), "{fetches} fetches");

    // Known keys outlast the provider, even across a reload that takes rights away.
    *provider.keys.lock() = None;
    await_status(&cluster, &by_unknown, 503);
    let renamed = provider.credentials().replace("\"sre\"", "\"ops\"");
    std::fs::write(cluster.dir.path().join("credentials.toml"), renamed).unwrap();
    signal(cluster.nodes[0].pid, Signal::HUP);
    await_status(&cluster, &by_new, 403);
    await_status(&cluster, &new.sign(&provider.claims(&["ops"])), 200);
}

#[test]
fn no_alert_ends_while_a_senders_token_cannot_be_checked() {
    let [known, unknown] = ["known", "unknown"].map(Signer::new);
    let provider = Provider::start(Some(vec![known.published()]));
    let cluster = provider.cluster();
    let url = cluster.url(0);
    let [of_operator, of_sender] = [known, unknown].map(|key| key.sign(&provider.claims(&["sre"])));
    let as_operator = |request: RequestBuilder| deliver(request.bearer_auth(&of_operator));
    let flag = |millis, value| {
        remote_write(url, vec![series(&[("__name__", "flag")], &[(millis, value)])])
    };
    assert_eq!(as_operator(flag(now_millis() - 5000, 1.0)).0, 204);
    let group =
        json!({"name": "g", "interval": "1s", "rules": [{"alert": "A", "expr": "flag == 1"}]});
    let store = HTTP.post(format!("{url}/config/v1/rules/n")).body(group.to_string());
    assert_eq!(as_operator(store).0, 202);
    let is_firing = || as_operator(HTTP.get(format!("{url}/api/v1/alerts"))).1.contains("firing");
    eventually("the alert", || is_firing().then_some(()));

    *provider.keys.lock() = None;
    let is_put_off =
        || flag(now_millis(), 1.0).bearer_auth(&of_sender).send().unwrap().status() == 503;
    eventually("a 503", || is_put_off().then_some(()));
    let lowered_at = now_millis() + 1000;
    assert_eq!(as_operator(flag(lowered_at, 0.0)).0, 204);
    while now_millis() < lowered_at + 5000 {
        assert!(is_put_off());
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
    assert!(is_firing());
}

#[test]
fn a_key_may_change_under_its_old_name_or_under_none() {
    let provider = Provider::start(Some(vec![Signer::new("same").published()]));
    let cluster = provider.cluster();
    for id in [Some("same"), Some("same"), None, None] {
        let signer = Signer { id, ..Signer::new("") };
        let token = signer.sign(&provider.claims(&["sre"]));
        // An agent drops what gets 401, so that must wait until the provider has disowned the key.
        *provider.keys.lock() = None;
        assert_eq!(teams_seen(&cluster, &token).0, 503);
        *provider.keys.lock() = Some(vec![signer.published()]);
        assert_ne!(teams_seen(&cluster, &token).0, 401);
        await_status(&cluster, &token, 200);
    }
}

#[test]
fn a_keys_numbers_may_have_leading_zeros() {
    let rsa = rcgen::KeyPair::generate_for(&rcgen::PKCS_RSA_SHA256).unwrap();
    let curve = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    // In DER, a modulus of 2,048 bits follows two headers of four bytes and the sign's byte.
    let modulus = &rsa.public_key_raw()[9..][..256];
    let (x, y) = curve.public_key_raw()[1..].split_at(32);
    let [n, x, y] = [modulus, x, y].map(|number| BASE64.encode([&[0], number].concat()));
    let provider = Provider::start(Some(vec![
        json!({"kty": "RSA", "n": n, "e": "AAEAAQ=="}),
        json!({"kty": "EC", "crv": "P-256", "x": x, "y": y}),
    ]));
    let cluster = provider.cluster();
    let claims = provider.claims(&["sre"]);
    let by_rsa = Signer { id: None, pair: rsa }.sign_with(&json!({"alg": "RS256"}), &claims);
    let key = EncodingKey::from_ec_der(curve.serialized_der());
    let by_curve = jsonwebtoken::encode(&Header::new(Algorithm::ES256), &claims, &key).unwrap();
    for token in [by_rsa, by_curve] {
        assert_ne!(teams_seen(&cluster, &token).0, 401);
        await_status(&cluster, &token, 200);
    }
}

/// The certificate that a stand-in shows, and the keys that it publishes.
type Shown = Arc<Mutex<(TlsAcceptor, Value)>>;

async fn publish_over_tls(listener: tokio::net::TcpListener, shown: Shown) {
    while let Ok((socket, _)) = listener.accept().await {
        let (acceptor, keys) = shown.lock().clone();
        let Ok(socket) = acceptor.accept(socket).await else { continue };
        let routes = Router::new().route("/keys", get(Json(keys)));
        let mut server = hyper::server::conn::http1::Builder::new();
        let service = TowerToHyperService::new(routes);
        _ = server.keep_alive(false).serve_connection(TokioIo::new(socket), service).await;
    }
}

#[test]
fn a_providers_authority_is_read_again_when_its_file_is_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let authority = dir.path().join("authority.pem");
    let renew = |signer: &Signer| {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        std::fs::write(&authority, identity.cert.pem()).unwrap();
        let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config =
            config.with_single_cert(vec![identity.cert.into()], identity.signing_key.into());
        (TlsAcceptor::from(Arc::new(config.unwrap())), json!({"keys": [signer.published()]}))
    };
    let [old, new] = ["old", "new"].map(Signer::new);
    let shown = Arc::new(Mutex::new(renew(&old)));
    let provider = Provider::start(None);
    let listener = provider.runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let keys_url = format!("https://{}/keys", listener.local_addr().unwrap());
    provider.runtime.spawn(publish_over_tls(listener, shown.clone()));
    let settings = format!("jwks_url = '{keys_url}'\ntls_ca = {authority:?}\naudience");
    let credentials = provider.credentials().replace("audience", &settings);
    let file = write_file(dir.path(), "credentials.toml", &credentials);
    let cluster = Cluster::start_in(dir, 1, &[("TREERING_CREDENTIALS", &file)]);
    let [by_old, by_new] = [&old, &new].map(|key| key.sign(&provider.claims(&["sre"])));
    await_status(&cluster, &by_old, 200);

    *shown.lock() = renew(&new);
    await_status(&cluster, &by_new, 200);
    assert_eq!(teams_seen(&cluster, &by_old).0, 401);
}

#[test]
fn a_credentials_file_that_would_open_more_than_it_says_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let token = "[[credential]]\ntoken = 't'\ntenants = ['a']\n";
    let oidc = |issuer, grant| {
        format!(
            "[[oidc]]\nissuer = '{issuer}'\naudience = 'a'\n[[oidc.grant]]\nrights = ['read']\n{grant}"
        )
    };
    let loopback = "http://127.0.0.1:1";
    for (text, cause) in [
        (
            format!("{token}rights = ['delete']\nselectors = ['{{a=\"b\"}}']"),
            "only the rights read, write and rules",
        ),
        (format!("{token}rights = ['read']\nselectors = []"), "selectors is empty"),
        (format!("{token}rights = ['read']\nselectors = ['a=b']"), "the selector a=b"),
        (format!("{token}rights = ['read']\nselector = '{{}}'"), "line 5 is wrong"),
        (oidc("http://login.invalid", "claims = {}\ntenants = ['a']"), "must use https"),
        (oidc(loopback, "tenants = ['a']"), "is wrong"),
        (oidc(loopback, "claims = {groups = '.*'}\ntenants = ['$1']"), "exactly one group"),
        (oidc(loopback, "claims = {groups = 'a)|(b'}\ntenants = ['a']"), "the pattern for groups"),
    ] {
        let file = write_file(dir.path(), "credentials.toml", &text);
        let mut serve = Command::new(TREERING);
        serve.args([
            "serve",
            "--store",
            "s3://b/p",
            "--listen",
            "127.0.0.1:0",
            "--credentials",
            &file,
        ]);
        serve.envs([
            ("AWS_ENDPOINT", loopback),
            ("AWS_ACCESS_KEY_ID", "k"),
            ("AWS_SECRET_ACCESS_KEY", "s"),
        ]);
        let said = String::from_utf8(serve.output().unwrap().stderr).unwrap();
        assert!(said.contains(cause), "{text}: {said}");
    }
}
