//! How a node checks the certificates of the others.

use std::sync::Arc;

use anyhow::{Context, Result};
use reqwest::ClientBuilder;
use tokio_rustls::rustls::{
    self, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
};

use super::Args;

/// Begins a client for calls to other nodes.
pub fn client(args: &Args) -> Result<ClientBuilder> {
    let (Some(name), Some(path)) = (&args.tls_server_name, &args.tls_ca) else {
        return Ok(crate::client::http_builder(args.tls_ca.as_deref())?.no_proxy());
    };
    let unreadable = || format!("cannot use the authority in {}", path.display());
    let mut authorities = RootCertStore::empty();
    for authority in CertificateDer::pem_file_iter(path).with_context(unreadable)? {
        authorities.add(authority.with_context(unreadable)?).with_context(unreadable)?;
    }
    let provider = Arc::new(default_provider());
    let usual = WebPkiServerVerifier::builder_with_provider(authorities.into(), provider.clone());
    let verifier = OneName {
        name: ServerName::try_from(name.clone()).context("--tls-server-name")?,
        usual: usual.build().with_context(unreadable)?,
    };
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    Ok(ClientBuilder::new().tls_backend_preconfigured(config).no_proxy())
}

/// Makes every usual check, but expects one name at any address. No certificate can name pods' addresses.
#[derive(Debug)]
struct OneName {
    name: ServerName<'static>,
    usual: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for OneName {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _address: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.usual.verify_server_cert(certificate, intermediates, &self.name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
