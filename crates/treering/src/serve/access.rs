//! Who is calling, for which tenant, and whether they may.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use axum::{
    Router,
    extract::Request,
    http::{HeaderMap, Method, StatusCode, header, request::Parts},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use parking_lot::RwLock;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use treering_core::Tenant;
use treering_eval::{Confinement, http::Params};
use treering_logql::Permission;
use treering_rules::Author;

pub const TENANT_HEADER: &str = "x-scope-orgid";
/// Set by the page, since browsers send `Sec-Fetch-Mode` only over TLS and to loopback.
const PAGE_HEADER: &str = "x-requested-with";
const ANY_TENANT: &str = "*";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    Read,
    Write,
    Delete,
    /// Shows its tenants' usage and queries. For all tenants, it also runs the cluster.
    Admin,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    credential: Vec<Credential>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credential {
    token: Option<String>,
    user: Option<String>,
    password: Option<String>,
    #[serde(default)]
    tenants: Vec<String>,
    rights: Vec<Right>,
}

struct Grant {
    /// Stands for the credentials where they must be stored: see [`Author`].
    author: String,
    tenants: Vec<String>,
    rights: Vec<Right>,
}

/// Secrets are looked up by digest, so the time that it takes says nothing about them.
type Fingerprint = [u8; 32];

/// Without a credentials file, everyone may do everything.
#[derive(Clone)]
pub struct Access(Option<Arc<RwLock<Grants>>>);

type Grants = HashMap<Fingerprint, Vec<Grant>>;

fn fingerprint(scheme: &str, secret: &[u8]) -> Fingerprint {
    Sha256::new_with_prefix(scheme).chain_update(secret).finalize().into()
}

impl Access {
    pub fn load(path: Option<&Path>) -> Result<Self> {
        Ok(Self(path.map(Self::read).transpose()?.map(|grants| Arc::new(grants.into()))))
    }

    pub fn reload(&self, path: &Path) -> Result<()> {
        if let Some(known) = &self.0 {
            *known.write() = Self::read(path)?;
        }
        Ok(())
    }

    fn read(path: &Path) -> Result<Grants> {
        let text = std::fs::read_to_string(path).map_err(Into::into);
        text.and_then(|text| Self::parse(&text))
            .with_context(|| format!("cannot use the credentials in {}", path.display()))
    }

    fn parse(text: &str) -> Result<Grants> {
        // The parser's own message quotes the text, which may be a secret.
        let file: File = toml::from_str(text).map_err(|error| {
            let line = text[..error.span().map_or(0, |span| span.start)].matches('\n').count() + 1;
            anyhow!(
                "line {line} is wrong: each [[credential]] has a quoted token (or user and \
                 password), a list of tenants, and a list of rights from read, write, delete and admin"
            )
        })?;
        let mut grants = HashMap::<_, Vec<_>>::new();
        for (number, Credential { token, user, password, tenants, rights }) in
            (1..).zip(file.credential)
        {
            let (fingerprint, author) = match (token, user, password) {
                (Some(token), None, None) if !token.is_empty() => {
                    let digest =
                        BASE64_STANDARD.encode(&fingerprint("author", token.as_bytes())[..9]);
                    (fingerprint("bearer", token.as_bytes()), format!("token {digest}"))
                }
                (None, Some(user), Some(password)) if !password.is_empty() => (
                    fingerprint("basic", format!("{user}:{password}").as_bytes()),
                    format!("user {user}"),
                ),
                _ => bail!("credential {number} needs either a token, or a user and a password"),
            };
            ensure!(
                !tenants.is_empty() || rights == [Right::Admin],
                "credential {number} names no tenants: use [\"*\"] for all"
            );
            let tenants = if tenants.is_empty() { vec![ANY_TENANT.into()] } else { tenants };
            for tenant in &tenants {
                Tenant::new(tenant).with_context(|| format!("credential {number}"))?;
            }
            grants.entry(fingerprint).or_default().push(Grant { author, tenants, rights });
        }
        Ok(grants)
    }

    /// Guards the routes, and gives each request that passes the [`Tenant`] for which it has all
    /// these rights. One that outlives its reply, as a tail does, also gets its [`Permission`].
    pub fn require(&self, rights: &'static [Right], routes: Router) -> Router {
        self.guard(rights, Reach::OneTenant, routes)
    }

    /// Guards queries, which may name several tenants, and then need the right for each.
    pub fn require_reading_each(&self, routes: Router) -> Router {
        self.guard(&[Right::Read], Reach::NamedTenants, routes)
    }

    /// Guards routes that show or change the whole cluster. Each request gets its [`Caller`].
    pub fn require_admin_of_all(&self, routes: Router) -> Router {
        self.guard(&[Right::Admin], Reach::AllTenants, routes)
    }

    /// Guards routes that themselves leave out the tenants that their [`Caller`] does not administer.
    pub fn require_admin_of_any(&self, routes: Router) -> Router {
        self.guard(&[Right::Admin], Reach::CallersTenants, routes)
    }

    fn guard(&self, rights: &'static [Right], reach: Reach, routes: Router) -> Router {
        let access = self.clone();
        routes.route_layer(middleware::from_fn(move |request: Request, next: Next| {
            let caller = Caller { access: access.clone(), secret: presented(request.headers()) };
            async move {
                let (mut head, body) = request.into_parts();
                let verdict = caller.admit(rights, reach, &mut head);
                let request = Request::from_parts(head, body);
                let Err((status, message)) = verdict else { return next.run(request).await };
                let denial = deny(&request, rights[0], status, message);
                treering_ingest::discard(request.into_body()).await;
                denial
            }
        }))
    }

    fn author(&self, secret: Option<Fingerprint>) -> Option<Author> {
        let known = self.0.as_ref()?.read();
        let secret = secret?;
        // Credentials that have just been removed get a name that has no rights.
        let name = known.get(&secret).map(|grants| grants[0].author.clone()).unwrap_or_default();
        Some(Author { name, presented: hex::encode(secret) })
    }

    /// See [`treering_rules::Host::may_read`].
    pub fn may_have_rules_read(
        &self,
        author: Option<&str>,
        tenant: &Tenant,
        sources: &Tenant,
    ) -> Result<(), String> {
        let Some(known) = &self.0 else { return Ok(()) };
        let presented = author.and_then(|text| hex::decode(text).ok());
        let is_authors = |(secret, grants): &(&Fingerprint, &Vec<Grant>)| {
            author.is_none_or(|name| name == grants[0].author)
                || presented.as_deref() == Some(&secret[..])
        };
        let secrets =
            Vec::from_iter(known.read().iter().filter(is_authors).map(|credential| *credential.0));
        let verdicts = secrets.into_iter().map(|secret| {
            self.check(&[Right::Read, Right::Write], Some(secret), Some(tenant.clone()))?;
            self.check(&[Right::Read], Some(secret), Some(sources.clone())).map(drop)
        });
        let gone = || Err("the credentials that stored the group are gone: store it again".into());
        verdicts
            .reduce(Result::or)
            .map_or_else(gone, |verdict| verdict.map_err(|refusal| refusal.1))
    }

    fn check(
        &self,
        rights: &[Right],
        secret: Option<Fingerprint>,
        named: Option<Tenant>,
    ) -> Result<Tenant, Denial> {
        let Some(known) = &self.0 else { return Ok(named.unwrap_or_default()) };
        let known = known.read();
        let grants = grants_of(&known, secret)?;

        let lacks = |tenant: &str| {
            rights.iter().find(|&&right| !grants.iter().any(|grant| grant.allows(right, tenant)))
        };
        let tenant = match named {
            Some(named) => named,
            None => {
                let listed = grants.iter().flat_map(|grant| &grant.tenants);
                let usable =
                    BTreeSet::from_iter(listed.clone().filter(|name| lacks(name).is_none()));
                // So that the refusal names the tenant that was meant.
                let usable = if usable.is_empty() { listed.collect() } else { usable };
                match usable.first() {
                    Some(only) if usable.len() == 1 && *only != ANY_TENANT => parse_tenant(only)?,
                    _ => Tenant::default(),
                }
            }
        };
        let lacking = tenant.as_str().split('|').find_map(|member| Some((member, lacks(member)?)));
        let Some((tenant, right)) = lacking else { return Ok(tenant) };
        Err(lack(*right, tenant))
    }
}

/// The tenants for which a request needs its rights.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    OneTenant,
    NamedTenants,
    AllTenants,
    /// At least one. The route shows no others.
    CallersTenants,
}

/// A request's credentials, for a route whose rights depend on what it is asked.
#[derive(Clone)]
pub struct Caller {
    access: Access,
    secret: Option<Fingerprint>,
}

impl Caller {
    /// A tenant of `None` stands for all of them, including those that do not exist yet.
    pub fn needs(&self, right: Right, tenant: Option<&Tenant>) -> Result<(), Denial> {
        let tenant = tenant.cloned().map_or_else(|| parse_tenant(ANY_TENANT), Ok)?;
        self.access.check(&[right], self.secret, Some(tenant)).map(drop)
    }

    pub fn administers(&self, tenant: &Tenant) -> bool {
        self.needs(Right::Admin, Some(tenant)).is_ok()
    }

    fn needs_for_any_tenant(&self, right: Right) -> Result<(), Denial> {
        let Some(known) = &self.access.0 else { return Ok(()) };
        let known = known.read();
        if grants_of(&known, self.secret)?.iter().any(|grant| grant.rights.contains(&right)) {
            return Ok(());
        }
        Err((StatusCode::FORBIDDEN, format!("these credentials lack the {} right", right.name())))
    }

    /// Checks a request, and adds the extensions that its route needs.
    fn admit(self, rights: &'static [Right], reach: Reach, head: &mut Parts) -> Result<(), Denial> {
        match reach {
            Reach::AllTenants => rights.iter().try_for_each(|&right| self.needs(right, None))?,
            Reach::CallersTenants => {
                rights.iter().try_for_each(|&right| self.needs_for_any_tenant(right))?;
            }
            Reach::OneTenant | Reach::NamedTenants => self.admit_tenant(rights, reach, head)?,
        }
        let confinement =
            if rights == [Right::Write] { Confinement::OF_WRITES } else { Confinement::OF_READS };
        let unconfined = confinement.refuse(&head.headers, &Params::of(head, &[]));
        unconfined.map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        if rights == [Right::Admin] {
            head.extensions.insert(self);
        }
        Ok(())
    }

    fn admit_tenant(
        &self,
        rights: &'static [Right],
        reach: Reach,
        head: &mut Parts,
    ) -> Result<(), Denial> {
        // Over HTTP/2, a WebSocket opens with CONNECT.
        let outlives = head.headers.contains_key(header::UPGRADE) || head.method == Method::CONNECT;
        let named = named_tenant(&head.headers, reach == Reach::NamedTenants && !outlives)?;
        let tenant = self.access.check(rights, self.secret, named)?;
        head.extensions.insert(tenant.clone());
        if rights == [Right::Read, Right::Write]
            && let Some(author) = self.access.author(self.secret)
        {
            head.extensions.insert(author);
        }
        if outlives {
            let Self { access, secret } = self.clone();
            head.extensions.insert(Permission::new(move || {
                let verdict = access.check(rights, secret, Some(tenant.clone()));
                verdict.map(drop).map_err(|(_, message)| message)
            }));
        }
        Ok(())
    }
}

impl Right {
    fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl Grant {
    fn allows(&self, right: Right, tenant: &str) -> bool {
        self.rights.contains(&right)
            && self.tenants.iter().any(|name| name == ANY_TENANT || name == tenant)
    }
}

pub type Denial = (StatusCode, String);

fn grants_of(known: &Grants, secret: Option<Fingerprint>) -> Result<&Vec<Grant>, Denial> {
    secret.and_then(|secret| known.get(&secret)).ok_or_else(|| {
        let needed = "a known bearer token, or user and password, is needed";
        (StatusCode::UNAUTHORIZED, needed.to_owned())
    })
}

fn lack(right: Right, tenant: &str) -> Denial {
    let whose =
        if tenant == ANY_TENANT { "all tenants".into() } else { format!("tenant {tenant}") };
    (
        StatusCode::FORBIDDEN,
        format!("these credentials lack the {} right for {whose}", right.name()),
    )
}

fn parse_tenant(name: &str) -> Result<Tenant, Denial> {
    Tenant::federation(name.split('|'))
        .map_err(|error| (StatusCode::BAD_REQUEST, format!("X-Scope-OrgID: {error}")))
}

fn named_tenant(headers: &HeaderMap, may_span: bool) -> Result<Option<Tenant>, Denial> {
    let named = headers.get(TENANT_HEADER).filter(|name| !name.is_empty());
    match named.map(|name| parse_tenant(&String::from_utf8_lossy(name.as_bytes()))).transpose()? {
        Some(tenant) if tenant.is_federation() && !may_span => Err((
            StatusCode::BAD_REQUEST,
            "X-Scope-OrgID: only a query may name several tenants".into(),
        )),
        named => Ok(named),
    }
}

fn presented(headers: &HeaderMap) -> Option<Fingerprint> {
    let (scheme, secret) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some(fingerprint("bearer", secret.trim().as_bytes())),
        "basic" => Some(fingerprint("basic", &BASE64_STANDARD.decode(secret.trim()).ok()?)),
        _ => None,
    }
}

fn deny(request: &Request, right: Right, status: StatusCode, message: String) -> Response {
    let headers = request.headers();
    let code = status.as_str().to_owned();
    metrics::counter!("treering_denied_requests_total", "right" => right.name(), "status" => code)
        .increment(1);
    // A challenge would make a browser hold the page's request behind a password dialog.
    let is_from_page = headers.get("sec-fetch-mode").is_some_and(|mode| mode == "cors")
        || headers.contains_key(PAGE_HEADER);
    let challenge = (status == StatusCode::UNAUTHORIZED && !is_from_page)
        .then_some([(header::WWW_AUTHENTICATE, "Basic realm=\"treering\"")]);
    (challenge, treering_ingest::refuse(request, status, message)).into_response()
}
