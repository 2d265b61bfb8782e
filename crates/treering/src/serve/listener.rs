//! The node's one port: HTTP/1.1 and HTTP/2, plain or over TLS.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    ops::Range,
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use axum::{
    extract::ConnectInfo,
    http::{HeaderValue, Request, StatusCode, Version, header},
};
use futures::{FutureExt, TryFutureExt};
use http_body_util::BodyExt;
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket},
    time::{Instant, sleep, timeout},
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use tower::Service;

use super::{
    connections::{BUFFER_BYTES, Connection, Connections},
    socket::Socket,
    stall,
    starting::{Routes, unavailable},
};

/// Every sender reconnects at once when another node stops.
const BACKLOG: u32 = 4096;
/// A write holds its stream until the bucket has it, and gRPC senders use one connection.
const MAX_STREAMS: u32 = 4096;
/// A client is asked to reconnect after this long, or behind a balancer of connections new nodes
/// would get no senders. It is drawn for each connection, so that they do not all leave at once.
const MAX_AGE: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(40);
/// A node that sheds its clients asks so many times sooner. Asking at once would cost it a handshake for each
/// request of a client that has no other node to go to.
const SHEDS_FASTER_BY: u32 = 16;
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// A stopping node waits this long for a client that neither sends nor reads.
const DRAIN_TIME: Duration = Duration::from_secs(10);
/// From the signal on. With the next, it keeps a stop within the 115 s that operators allow.
const FINISH_WITHIN: Duration = Duration::from_secs(112);
/// For the replies that tell clients to ask another node.
const LAST_REPLIES_WITHIN: Duration = Duration::from_secs(2);
/// While the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// A client that stops reading is cut off after this, since its reply holds memory for queries.
const MAX_STALL: Duration = Duration::from_secs(60);

const STOPPED: &str = "the node had to stop before it could finish: ask another\n";

pub struct Listener {
    socket: TcpListener,
    tls: Option<Certificate>,
    max_age: Range<Duration>,
    max_stall: Duration,
    finish_within: Duration,
    /// The node is stopping, and has no time left for its requests.
    overdue: CancellationToken,
}

impl Listener {
    /// `tls` is a certificate chain and its key.
    pub fn bind(mut address: SocketAddr, tls: Option<(&Path, &Path)>) -> Result<Self> {
        let tls = tls.map(|(cert, key)| Certificate::load(cert, key)).transpose()?;
        if address.ip() == Ipv6Addr::UNSPECIFIED && TcpSocket::new_v6().is_err() {
            // The kernel has no IPv6.
            address.set_ip(Ipv4Addr::UNSPECIFIED.into());
        }
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        if address.is_ipv6() {
            // So that [::] takes IPv4 too, whatever the system's default.
            rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
        }
        socket.set_reuseaddr(true)?;
        socket.set_keepalive(true)?;
        #[cfg(target_os = "linux")]
        rustix::net::sockopt::set_tcp_user_timeout(&socket, MAX_STALL.as_millis() as u32)?;
        socket.bind(address).with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self {
            socket: socket.listen(BACKLOG)?,
            tls,
            max_age: MAX_AGE,
            max_stall: MAX_STALL,
            finish_within: FINISH_WITHIN,
            overdue: CancellationToken::new(),
        })
    }

    /// Counts the time that requests have left from when `signal` comes.
    pub fn time_stop_from(&self, signal: impl Future<Output = ()> + Send + 'static) {
        let overdue = self.overdue.clone();
        let allowed = self.finish_within;
        tokio::spawn(async move {
            signal.await;
            sleep(allowed).await;
            overdue.cancel();
        });
    }

    pub fn certificate(&self) -> Option<Certificate> {
        self.tls.clone()
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.socket.local_addr()?)
    }

    /// Serves until `leave` has finished, then lets the requests in flight end. Connections may
    /// hold `room` bytes.
    pub async fn serve<T>(self, routes: Routes, room: usize, leave: impl Future<Output = T>) -> T {
        let connections = TaskTracker::new();
        let stop = CancellationToken::new();
        let open = Connections::new(room);
        let accept = async {
            loop {
                let Ok((stream, peer)) = self.socket.accept().await else {
                    sleep(ACCEPT_PAUSE).await;
                    continue;
                };
                _ = stream.set_nodelay(true);
                let routes = routes.clone();
                let end = stop.child_token();
                let limits = Limits {
                    max_age: rand::random_range(self.max_age.clone()),
                    max_stall: self.max_stall,
                    overdue: self.overdue.child_token(),
                };
                let tls = self.tls.as_ref().map(|tls| tls.acceptor.lock().clone());
                let connection = open.add();
                connections.spawn(async move {
                    let socket = Socket::new(stream, connection.clone());
                    let talk = async {
                        let Some(tls) = tls else {
                            return converse(socket, &connection, peer, routes, limits, end).await;
                        };
                        if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIME, tls.accept(socket)).await {
                            converse(stream, &connection, peer, routes, limits, end).await;
                        }
                    };
                    connection.closed.run_until_cancelled(talk).await;
                    connection.forget();
                });
            }
        };
        let outcome = tokio::select! { outcome = leave => outcome, never = accept => never };
        drop(self.socket);
        stop.cancel();
        connections.close();
        let drain = async {
            while timeout(DRAIN_TIME, connections.wait()).await.is_err()
                && !open.are_idle_for(DRAIN_TIME)
            {}
        };
        if self.overdue.run_until_cancelled(drain).await.is_none() {
            _ = timeout(LAST_REPLIES_WITHIN, connections.wait()).await;
        }
        outcome
    }
}

/// What new connections are shown.
#[derive(Clone)]
pub struct Certificate {
    files: [PathBuf; 2],
    acceptor: Arc<Mutex<TlsAcceptor>>,
}

impl Certificate {
    fn load(cert: &Path, key: &Path) -> Result<Self> {
        let read = || load_tls(&std::fs::read(cert)?, &std::fs::read(key)?);
        let acceptor = read().with_context(|| {
            let cert = cert.display();
            let key = key.display();
            format!("cannot load {cert} and {key} as a PEM certificate and its key")
        })?;
        Ok(Self { files: [cert.into(), key.into()], acceptor: Arc::new(acceptor.into()) })
    }

    /// The chain's file, and the key's.
    pub fn files(&self) -> [PathBuf; 2] {
        self.files.clone()
    }

    /// Takes new contents of [`Self::files`].
    pub fn replace(&self, chain: &[u8], key: &[u8]) -> Result<()> {
        let fresh = load_tls(chain, key)?;
        *self.acceptor.lock() = fresh;
        Ok(())
    }
}

fn load_tls(chain: &[u8], key: &[u8]) -> Result<TlsAcceptor> {
    let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>()?;
    let key = PrivateKeyDer::from_pem_slice(key)?;
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let mut config = config
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

struct Limits {
    max_age: Duration,
    max_stall: Duration,
    overdue: CancellationToken,
}

/// Serves a connection until its client or `end` closes it, or a reply leaves after `max_age`. One
/// that is not read for `max_stall` cancels `own.closed`.
async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    connection: &Arc<Connection>,
    peer: SocketAddr,
    node: Routes,
    Limits { max_age, max_stall, overdue }: Limits,
    end: CancellationToken,
) {
    let routes = node.for_connection();
    let opened_at = Instant::now();
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(ConnectInfo(peer));
        let age = opened_at.elapsed();
        let is_old = age > max_age || age > max_age / SHEDS_FASTER_BY && node.sheds_clients();
        if is_old && request.version() == Version::HTTP_2 {
            end.cancel();
        }
        // HTTP/1.1 has no GOAWAY, and closing it when idle could cross a request on its way.
        let closes = is_old && request.version() < Version::HTTP_2;
        let stalled = (request.version() == Version::HTTP_2).then(|| connection.closed.clone());
        let [answering, reading] = connection.begin_request();
        let connection = connection.clone();
        let request = request.map(|body| {
            body.map_err(move |error| {
                let _held_as_long_as_the_body = &reading;
                error
            })
        });
        let reply = overdue.clone().run_until_cancelled_owned(routes.clone().call(request));
        let reply = reply.map(|reply| reply.unwrap_or_else(|| Ok(unavailable(STOPPED))));
        reply.map_ok(move |mut response| {
            connection.touch();
            drop(answering);
            if closes && response.status() != StatusCode::SWITCHING_PROTOCOLS {
                response
                    .headers_mut()
                    .insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            stall::yield_memory(&mut response, max_stall, connection.closed.clone());
            match stalled {
                Some(stalled) => stall::watch(response, max_stall, stalled),
                None => response,
            }
        })
    });
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(BUFFER_BYTES);
    builder.http2().max_header_list_size(BUFFER_BYTES as u32);
    builder.http2().max_concurrent_streams(MAX_STREAMS).enable_connect_protocol();
    let mut connection =
        pin!(builder.serve_connection_with_upgrades(TokioIo::new(stream), service));
    tokio::select! {
        biased;
        _ = &mut connection => return,
        () = end.cancelled() => connection.as_mut().graceful_shutdown(),
    }
    _ = connection.await;
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use axum::{Router, routing::post};
    use treering_core::budget::{Budget, Rank};

    use super::*;

    #[tokio::test]
    async fn busy_clients_of_either_protocol_reconnect_and_lose_no_request() {
        for is_http2 in [false, true] {
            let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
            listener.max_age = Duration::from_millis(20)..Duration::from_millis(40);
            let node = listener.address().unwrap();
            let routes = Router::new().route("/", post(async |body: String| body));
            tokio::spawn(listener.serve(routes.into(), 1 << 30, std::future::pending::<()>()));

            let balancer = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", balancer.local_addr().unwrap());
            let connections = Arc::new(AtomicUsize::new(0));
            let counted = connections.clone();
            tokio::spawn(async move {
                while let Ok((mut near, _)) = balancer.accept().await {
                    counted.fetch_add(1, Ordering::Relaxed);
                    let mut far = tokio::net::TcpStream::connect(node).await.unwrap();
                    tokio::spawn(async move {
                        _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
                    });
                }
            });
            let client = reqwest::Client::builder().no_proxy();
            let client = if is_http2 { client.http2_prior_knowledge() } else { client };
            let client = client.build().unwrap();
            let started = Instant::now();
            while connections.load(Ordering::Relaxed) < 5 {
                let reply = client.post(&url).body("records").send().await.unwrap();
                assert_eq!(reply.text().await.unwrap(), "records");
                assert!(started.elapsed() < Duration::from_secs(30), "the connection stayed");
            }
        }
    }

    /// The reply to a request that takes so long, from a node that stops as it arrives.
    async fn reply_of_a_stopping_node(listener: Listener, length: Duration) -> reqwest::Response {
        let url = format!("http://{}", listener.address().unwrap());
        let arrived = CancellationToken::new();
        let leave = arrived.clone().cancelled_owned();
        listener.time_stop_from(arrived.clone().cancelled_owned());
        let routes = Router::new().fallback(async move || {
            arrived.cancel();
            sleep(length).await;
        });
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let exit = async {
            listener.serve(routes.into(), 1 << 30, leave).await;
            // The client must have time to read what has been sent.
            sleep(Duration::from_secs(2)).await;
        };
        tokio::select! {
            biased;
            reply = client.get(url).send() => reply.unwrap(),
            () = exit => panic!("the node ended before it replied"),
        }
    }

    #[tokio::test]
    async fn a_stopping_node_finishes_a_long_request() {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let reply = reply_of_a_stopping_node(listener, DRAIN_TIME + Duration::from_secs(3)).await;
        assert_eq!(reply.status(), StatusCode::OK);
    }

    #[tokio::test]
    async fn one_that_outlasts_the_time_for_a_stop_gets_503() {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        listener.finish_within = Duration::from_millis(100);
        let reply = reply_of_a_stopping_node(listener, Duration::from_secs(3600)).await;
        assert_eq!(reply.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert!(reply.headers().contains_key(header::RETRY_AFTER));
    }

    #[tokio::test]
    async fn a_slow_reader_keeps_its_reply_only_until_other_queries_need_the_memory() {
        const REPLY_BYTES: u64 = 64 << 20;
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        listener.max_stall = Duration::from_millis(100);
        let url = format!("http://{}", listener.address().unwrap());
        let config =
            treering_core::budget::Config { query_bytes: REPLY_BYTES, ..Default::default() };
        let budget = Budget::start(config, tokio::runtime::Handle::current()).unwrap();
        let held = budget.clone();
        let reply = async move || {
            let (body, held) = held.hold_for_client(vec![0; REPLY_BYTES as usize].into());
            (axum::Extension(held), body)
        };
        let routes = Router::new().fallback(reply).into();
        tokio::spawn(listener.serve(routes, 1 << 30, std::future::pending::<()>()));
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let mut slow = client.get(&url).send().await.unwrap();
        sleep(Duration::from_millis(300)).await;
        slow.chunk().await.unwrap();
        assert_eq!(budget.query_bytes(), REPLY_BYTES);

        let started = Instant::now();
        while budget.query(Rank::default()).hold(REPLY_BYTES / 2).is_err() {
            assert!(started.elapsed() < Duration::from_secs(20), "the reply is still held");
            sleep(Duration::from_millis(20)).await;
        }
    }

    #[tokio::test]
    async fn an_http2_client_that_stops_reading_is_cut_off_and_a_slow_one_is_not() {
        const REPLY_BYTES: usize = 32 << 20;
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        listener.max_stall = Duration::from_secs(2);
        let url = format!("http://{}", listener.address().unwrap());
        let bytes: Arc<[u8]> = (0..REPLY_BYTES).map(|at| (at % 251) as u8).collect();
        let kept = Arc::downgrade(&bytes);
        let reply = async move || bytes::Bytes::from_owner(kept.upgrade().unwrap());
        tokio::spawn(listener.serve(
            Router::new().fallback(reply).into(),
            1 << 30,
            std::future::pending::<()>(),
        ));
        let client = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();

        let mut slow = client.get(&url).send().await.unwrap();
        let mut read = Vec::new();
        assert_eq!(slow.content_length(), Some(REPLY_BYTES as u64));
        let started = Instant::now();
        while let Some(chunk) = slow.chunk().await.unwrap() {
            read.extend(chunk);
            let share = read.len() as f64 / REPLY_BYTES as f64;
            tokio::time::sleep_until(started + Duration::from_secs(5).mul_f64(share)).await;
        }
        assert!(read == *bytes);

        let unread = client.get(&url).send().await.unwrap();
        let started = Instant::now();
        while Arc::strong_count(&bytes) > 1 {
            assert!(started.elapsed() < Duration::from_secs(20), "the reply is still held");
            sleep(Duration::from_millis(20)).await;
        }
        unread.bytes().await.map(drop).unwrap_err();
    }
}
