//! The HTTP client for a store. `object_store`'s own does not show how an upload progresses, and
//! does not hand out its builder, so its options are applied here.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use async_trait::async_trait;
use axum::http::{Method, Response, header::CONTENT_TYPE};
use clap::builder::{BoolishValueParser, TypedValueParser};
use object_store::{
    ClientConfigKey::{self, *},
    ClientOptions,
    client::{
        HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, SpawnService,
    },
};
use quick_xml::events::Event;
use rand::seq::SliceRandom;
use reqwest::{
    Certificate, NoProxy, Proxy,
    dns::{Addrs, Name, Resolve, Resolving},
};
use tokio::runtime::Handle;
use treering_bucket::Progress;

use super::{bulk_delete, watched::Watched};

/// Each keeps its buffers, and a burst of flushes or openings makes thousands.
const MAX_IDLE_CONNECTIONS: u32 = 256;

/// A client whose connections `runtime` drives.
pub fn connect(options: &ClientOptions, runtime: Handle) -> object_store::Result<HttpClient> {
    let invalid = |error: anyhow::Error| object_store::Error::Generic {
        store: "HTTP client",
        source: format!("{error:#}").into(),
    };
    let watched = Options(options).build().map_err(invalid)?;
    Ok(HttpClient::new(Connection(SpawnService::new(watched, runtime))))
}

#[derive(Debug)]
struct Connection(SpawnService<Watched>);

#[async_trait]
impl HttpService for Connection {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(progress) = Progress::current() {
            request.extensions_mut().insert(progress);
        }
        let deletion = bulk_delete::keys(&request);
        let is_read = request.method() == Method::GET;
        let root = if deletion.is_some() { Some("DeleteResult") } else { listing_root(&request) };
        let reply = self.0.call(request).await?;
        if !reply.status().is_success() {
            return Ok(reply);
        }
        // A static page has an object's headers. GCS gives its empty replies to writes this type.
        let kind = reply.headers().get(CONTENT_TYPE);
        if is_read && kind.is_some_and(|kind| kind.as_bytes().starts_with(b"text/html")) {
            return Err(HttpError::new(HttpErrorKind::Decode, WebPage));
        }
        let Some(root) = root else { return Ok(reply) };
        let (head, body) = reply.into_parts();
        let body = body.bytes().await?;
        if !has_root(&body, root) {
            return Err(HttpError::new(HttpErrorKind::Decode, OtherDocument(root)));
        }
        deletion.map_or(Ok(()), |keys| bulk_delete::check(&keys, &body))?;
        Ok(Response::from_parts(head, body.into()))
    }
}

/// The root element of the reply, if this asks S3 or GCS, or Azure, for a listing.
fn listing_root(request: &HttpRequest) -> Option<&'static str> {
    request.uri().query()?.split('&').find_map(|parameter| match parameter {
        "list-type=2" => Some("ListBucketResult"),
        "comp=list" => Some("EnumerationResults"),
        _ => None,
    })
}

/// The library ignores the root's name, so it would read any other document as an empty listing.
fn has_root(body: &[u8], name: &str) -> bool {
    let mut reader = quick_xml::Reader::from_reader(body);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => {
                return root.local_name().as_ref() == name;
            }
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the store answered with a status of success, but with no {0}")]
struct OtherDocument(&'static str);

#[derive(Debug, thiserror::Error)]
#[error("the answer is a web page, such as a proxy's, and not the store's")]
struct WebPage;

struct Options<'a>(&'a ClientOptions);

impl Options<'_> {
    fn text(&self, key: ClientConfigKey) -> Option<String> {
        self.0.get_config_value(&key)
    }

    fn is(&self, key: ClientConfigKey) -> Result<bool> {
        let text = self.text(key).unwrap_or_default();
        let parsed = BoolishValueParser::new().parse_ref(&Default::default(), None, text.as_ref());
        parsed.ok().with_context(|| format!("{} must be true or false", key.as_ref()))
    }

    fn duration(&self, key: ClientConfigKey) -> Result<Option<Duration>> {
        let parsed = self.text(key).map(|text| humantime::parse_duration(&text));
        parsed.transpose().with_context(|| format!("{} must be a duration", key.as_ref()))
    }

    fn number(&self, key: ClientConfigKey) -> Result<Option<u32>> {
        let parsed = self.text(key).map(|text| text.parse());
        parsed.transpose().with_context(|| format!("{} must be a number", key.as_ref()))
    }

    fn build(&self) -> Result<Watched> {
        let agent = concat!("treering/", env!("CARGO_PKG_VERSION"));
        // A decompressed body would not have the object's length.
        let mut builder = (reqwest::Client::builder().no_gzip().no_brotli().no_zstd().no_deflate())
            .user_agent(self.text(UserAgent).as_deref().unwrap_or(agent))
            .https_only(!self.is(AllowHttp)?)
            .tls_danger_accept_invalid_certs(self.is(AllowInvalidCertificates)?)
            .http2_keep_alive_interval(self.duration(Http2KeepAliveInterval)?)
            .http2_keep_alive_while_idle(self.is(Http2KeepAliveWhileIdle)?);
        if let Some(url) = self.text(ProxyUrl) {
            let excluded = self.text(ProxyExcludes).and_then(|list| NoProxy::from_string(&list));
            builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
            if let Some(pem) = self.text(ProxyCaCertificate) {
                builder = builder.tls_certs_merge([Certificate::from_pem(pem.as_bytes())?]);
            }
        }
        if self.is(NoSystemCertificates)? {
            builder = builder.tls_certs_only([]);
        }
        if let Some(time) = self.duration(ConnectTimeout)? {
            builder = builder.connect_timeout(time);
        }
        if let Some(time) = self.duration(ReadTimeout)? {
            builder = builder.read_timeout(time);
        }
        if let Some(time) = self.duration(PoolIdleTimeout)? {
            builder = builder.pool_idle_timeout(time);
        }
        if let Some(time) = self.duration(Http2KeepAliveTimeout)? {
            builder = builder.http2_keep_alive_timeout(time);
        }
        let most_idle = self.number(PoolMaxIdlePerHost)?.unwrap_or(MAX_IDLE_CONNECTIONS);
        builder = builder.pool_max_idle_per_host(most_idle as usize);
        if let Some(bytes) = self.number(Http2MaxFrameSize)? {
            builder = builder.http2_max_frame_size(bytes);
        }
        if self.is(Http1Only)? {
            builder = builder.http1_only();
        }
        if self.is(Http2Only)? {
            builder = builder.http2_prior_knowledge();
        }
        if self.is(RandomizeAddresses)? {
            builder = builder.dns_resolver(Shuffled);
        }
        Ok(Watched { client: builder.build()?, timeout: self.duration(Timeout)? })
    }
}

/// Spreads connections over all of a store's addresses.
struct Shuffled;

impl Resolve for Shuffled {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let found = tokio::net::lookup_host((name.as_str(), 0)).await?;
            let mut addresses: Vec<SocketAddr> = found.collect();
            addresses.shuffle(&mut rand::rng());
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, sync::Arc};

    use axum::{Router, extract::ConnectInfo};
    use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
    use object_store::{ObjectStore, ObjectStoreExt};
    use parking_lot::Mutex;
    use tokio::{net::TcpListener, sync::Barrier};

    use super::*;
    use crate::bucket::{Bucket, Traffic};

    async fn store_that_answers(kind: &'static str, body: String) -> Arc<dyn ObjectStore> {
        store_of(Router::new().fallback(async move || ([(CONTENT_TYPE, kind)], body))).await
    }

    async fn store_of(router: Router) -> Arc<dyn ObjectStore> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let service = router.into_make_service_with_connect_info::<SocketAddr>();
        tokio::spawn(axum::serve(listener, service).into_future());
        let variables =
            [("ENDPOINT", &*endpoint), ("ACCESS_KEY_ID", "test"), ("SECRET_ACCESS_KEY", "test")];
        let variables = variables.map(|(name, value)| (format!("AWS_{name}"), value.into()));
        let bucket = "s3://b/p".parse::<Bucket>().unwrap().with_variables(variables);
        bucket.connect(Traffic::Data).unwrap()
    }

    /// Which of `a&b` and `c` count as deleted, at a store that refuses `key`.
    async fn delete_where_refused(key: &str) -> Vec<bool> {
        let error = format!("<Error><Key>{key}</Key><Code>No</Code><Message>no</Message></Error>");
        let reply =
            format!("<DeleteResult><Deleted><Key>p/c</Key></Deleted>{error}</DeleteResult>");
        let paths = stream::iter(["a&b", "c"]).map(|path| Ok(path.into())).boxed();
        let results = store_that_answers("application/xml", reply).await.delete_stream(paths);
        results.map(|result| result.is_ok()).collect().await
    }

    #[tokio::test]
    async fn an_error_for_a_key_that_was_not_sent_fails_the_deletion() {
        assert_eq!(delete_where_refused("p/a&amp;b").await, [false, true]);
        for key in ["p/a%26b", "a&amp;b", ""] {
            assert_eq!(delete_where_refused(key).await, [false], "{key}");
        }
    }

    #[tokio::test]
    async fn an_error_under_a_status_of_success_is_no_listing() {
        for (root, is_listing) in [("Error", false), ("ListBucketResult", true)] {
            let body = format!(r#"<?xml version="1.0"?><{root}><Code>No</Code></{root}>"#);
            let store = store_that_answers("application/xml", body).await;
            assert_eq!(store.list(None).try_collect::<Vec<_>>().await.is_ok(), is_listing);
        }
    }

    #[tokio::test]
    async fn only_the_stores_own_document_is_a_listing_or_confirms_a_deletion() {
        for body in ["<Status>down</Status>", "<html><p>Back soon</p></html>", "<Error/>", "ok", ""]
        {
            let store = store_that_answers("text/plain", body.into()).await;
            assert!(store.list(None).try_collect::<Vec<_>>().await.is_err(), "{body}");
            assert!(store.delete(&"a".into()).await.is_err(), "{body}");
        }
    }

    #[tokio::test]
    async fn the_connections_of_a_burst_are_not_all_kept() {
        const BURST: usize = MAX_IDLE_CONNECTIONS as usize + 50;
        let peers = Arc::new(Mutex::new(BTreeSet::new()));
        let all_came = Arc::new(Barrier::new(BURST));
        let seen = peers.clone();
        let reply = async move |ConnectInfo(peer): ConnectInfo<SocketAddr>| {
            seen.lock().insert(peer);
            all_came.wait().await;
            "<ListBucketResult></ListBucketResult>"
        };
        let store = store_of(Router::new().fallback(reply)).await;
        for _ in 0..2 {
            try_join_all((0..BURST).map(|_| store.list_with_delimiter(None))).await.unwrap();
        }
        assert!(peers.lock().len() > BURST + 25);
    }

    #[tokio::test]
    async fn a_web_page_is_neither_a_listing_nor_an_object() {
        let page = "<html><body>Back soon</body></html>".into();
        let store = store_that_answers("text/html; charset=utf-8", page).await;
        let listing = store.list(None).try_collect::<Vec<_>>().await.unwrap_err();
        for error in [listing, store.get(&"a".into()).await.unwrap_err()] {
            assert!(error.to_string().contains("web page"), "{error}");
        }
    }
}
