//! The node's one port: HTTP/1.1 and HTTP/2, plain or over TLS.

use std::{net::SocketAddr, path::Path, time::Duration};

use anyhow::{Context, Result};
use axum::Router;
use axum_server::{
    Handle,
    accept::NoDelayAcceptor,
    tls_rustls::{RustlsAcceptor, RustlsConfig},
};
use tokio::net::TcpSocket;

/// Every sender reconnects at once when another node stops.
const BACKLOG: u32 = 4096;
/// A write holds its stream until the bucket has it, and gRPC senders use one connection.
const MAX_STREAMS: u32 = 4096;
/// An idle connection keeps its read buffer, which would grow to 400 KB. It must fit a request's head.
const BUFFER_BYTES: usize = 72 << 10;
/// Longer than a write is held, so none is cut off.
const DRAIN_TIME: Duration = Duration::from_secs(10);
/// A client that stops reading is cut off after this, since its reply holds memory for queries.
#[cfg(target_os = "linux")]
const MAX_STALL: Duration = Duration::from_secs(60);

pub struct Listener {
    socket: std::net::TcpListener,
    tls: Option<RustlsConfig>,
}

impl Listener {
    /// `tls` is a certificate chain and its key.
    pub async fn bind(address: SocketAddr, tls: Option<(&Path, &Path)>) -> Result<Self> {
        let tls = match tls {
            Some((cert, key)) => {
                Some(RustlsConfig::from_pem_file(cert, key).await.with_context(|| {
                    format!(
                        "cannot load {} and {} as a PEM certificate and its key",
                        cert.display(),
                        key.display()
                    )
                })?)
            }
            None => None,
        };
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.set_keepalive(true)?;
        #[cfg(target_os = "linux")]
        rustix::net::sockopt::set_tcp_user_timeout(&socket, MAX_STALL.as_millis() as u32)?;
        socket.bind(address).with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { socket: socket.listen(BACKLOG)?.into_std()?, tls })
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.socket.local_addr()?)
    }

    /// Serves until `leave` has finished, then lets the requests in flight end.
    pub async fn serve(self, routes: Router, leave: impl Future<Output = ()>) -> Result<()> {
        let handle = Handle::new();
        let mut server = axum_server::from_tcp(self.socket)?.handle(handle.clone());
        server.http_builder().http1().max_buf_size(BUFFER_BYTES);
        server.http_builder().http2().max_concurrent_streams(MAX_STREAMS);
        let service = routes.into_make_service();
        let serving = async {
            match self.tls {
                Some(tls) => {
                    server
                        .acceptor(RustlsAcceptor::new(tls).acceptor(NoDelayAcceptor))
                        .serve(service)
                        .await
                }
                None => server.acceptor(NoDelayAcceptor).serve(service).await,
            }
        };
        let draining = async {
            leave.await;
            handle.graceful_shutdown(Some(DRAIN_TIME));
            Ok(())
        };
        tokio::try_join!(serving, draining)?;
        Ok(())
    }
}
