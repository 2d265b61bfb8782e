//! How a command reaches a node, and knows its answer from a proxy's.

use std::{
    fmt::Display,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use reqwest::{
    Certificate, ClientBuilder, Method, RequestBuilder, Response, StatusCode,
    header::{CONTENT_TYPE, LOCATION},
    redirect::Policy,
};
use treering_core::Timestamp;
use treering_map::Status;
use url::Url;

/// Which node to ask, and as whom.
#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Target {
    /// Any node of the cluster. It may hold a user and password.
    #[arg(
        long,
        env = "TREERING_URL",
        hide_env_values = true,
        value_parser = parse_url,
        default_value = "http://127.0.0.1:9400"
    )]
    url: Url,
    /// A bearer token.
    #[arg(long, env = "TREERING_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The PEM authority that signed the node's certificate [default: the system's].
    #[arg(long, env = "TREERING_TLS_CA")]
    tls_ca: Option<PathBuf>,
}

pub fn parse_url(text: &str) -> Result<Url, url::ParseError> {
    if text.contains("://") { text.parse() } else { format!("http://{text}").parse() }
}

impl Target {
    pub fn request(&self, method: Method, path: &str) -> Result<RequestBuilder> {
        let url = format!("{}{path}", self.url.as_str().trim_end_matches('/'));
        let client = http_builder(self.tls_ca.as_deref())?.redirect(unchanged(&method)).build()?;
        let request = client.request(method, url);
        Ok(self.token.iter().fold(request, RequestBuilder::bearer_auth))
    }

    pub async fn send(&self, request: RequestBuilder) -> Result<Response> {
        success(self.reach(request).await?).await
    }

    pub async fn status(&self) -> Result<Status> {
        Ok(self.send(self.request(Method::GET, "/admin/status")?).await?.json().await?)
    }

    pub async fn reach(&self, request: RequestBuilder) -> Result<Response> {
        let node = self.url.origin().ascii_serialization();
        let response = request.send().await.map_err(reqwest::Error::without_url);
        response.with_context(|| {
            format!("no node answers at {node}: start one, or name one with --url")
        })
    }
}

/// Follows only redirects that keep the request. The answer to another one would pass for its own.
fn unchanged(method: &Method) -> Policy {
    let is_get = method == Method::GET;
    Policy::custom(move |attempt| {
        let keeps_method = is_get || matches!(attempt.status().as_u16(), 307 | 308);
        let keeps_path =
            attempt.previous().iter().all(|earlier| attempt.url().path().ends_with(earlier.path()));
        if keeps_method && keeps_path {
            Policy::default().redirect(attempt)
        } else {
            attempt.stop()
        }
    })
}

pub async fn success(response: Response) -> Result<Response> {
    let status = response.status();
    let header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
    if let Some(place) = header(LOCATION).filter(|_| status.is_redirection()) {
        bail!(
            "--url is redirected to {place}: name a node itself, or give a login proxy's credentials"
        );
    }
    if status.is_success() {
        let is_page = header(CONTENT_TYPE).is_some_and(|kind| kind.starts_with("text/html"));
        ensure!(
            !is_page,
            "--url gives a web page, such as a login proxy's, and not a node's answer"
        );
        return Ok(response);
    }
    let body = response.text().await?;
    let reply: serde_json::Value = serde_json::from_str(&body).unwrap_or_default();
    bail!("the node answered {status}: {}", reply["error"].as_str().unwrap_or(body.trim()))
}

/// For a change whose reply has no body to tell it from a proxy's.
pub async fn stored(response: Response, expected: StatusCode) -> Result<()> {
    let status = success(response).await?.status();
    ensure!(
        status == expected,
        "--url gives {status}, and not a node's answer, which is {expected}"
    );
    Ok(())
}

/// An HTTP client that trusts `authority`, or else the system's authorities.
pub fn http_builder(authority: Option<&Path>) -> Result<ClientBuilder> {
    // Web firewalls refuse a request that names no agent.
    let builder = ClientBuilder::new().user_agent(concat!("treering/", env!("CARGO_PKG_VERSION")));
    let Some(path) = authority else { return Ok(builder) };
    let pem = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(builder.tls_certs_only(Certificate::from_pem_bundle(&pem)?))
}

/// Prints a line. A reader that has seen enough, such as `head`, is no failure.
pub fn print(line: impl Display) -> Result<()> {
    match writeln!(std::io::stdout(), "{line}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

pub fn show_time(time: Timestamp) -> String {
    let seconds = jiff::Timestamp::from_second(time.0.div_euclid(1_000_000_000));
    seconds.map_or_else(|_| time.0.to_string(), |time| time.to_string())
}

pub fn parse_time(text: &str) -> Result<Timestamp> {
    treering_eval::text::parse_time(text)
        .context("expected RFC 3339, such as 2027-01-05T12:00:00Z, or seconds")
}
