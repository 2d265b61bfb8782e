//! Reads the credentials, the certificate and tenants' limits again when their files change, and on SIGHUP.

use std::{
    os::unix::fs::MetadataExt,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use treering_core::Overrides;

use super::{Args, access::Access, listener::Certificate, tenants};

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// For each file that is there, its inode, size and time. Kubernetes replaces a secret by moving a link.
type Stamps = Vec<Option<(u64, u64, Option<SystemTime>)>>;

/// A file that cannot be used leaves what it would have replaced in force.
pub fn on_change(
    args: &Args,
    access: &Access,
    certificate: Option<Certificate>,
    overrides: &Overrides,
) -> Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    let access = access.clone();
    let credentials = args.credentials.clone();
    let overrides = overrides.clone();
    let limits = args.tenant_limits.clone();
    let paths = [&credentials, &limits, &args.tls_cert, &args.tls_key];
    let paths = Vec::from_iter(paths.into_iter().flatten().cloned());
    tokio::spawn(async move {
        let mut loaded = stamps(&paths).await;
        loop {
            tokio::select! {
                Some(()) = hangups.recv() => {}
                () = changed(&paths, &loaded) => {}
            }
            loaded = stamps(&paths).await;
            report("credentials", credentials.as_ref().map(|path| access.reload(path)));
            report("certificate", certificate.as_ref().map(Certificate::reload));
            report("limits", limits.as_ref().map(|path| tenants::load_limits(path, &overrides)));
        }
    });
    Ok(())
}

async fn stamps(paths: &[PathBuf]) -> Stamps {
    let all = futures::future::join_all(paths.iter().map(tokio::fs::metadata)).await;
    all.into_iter()
        .map(|file| {
            file.ok().map(|metadata| (metadata.ino(), metadata.len(), metadata.modified().ok()))
        })
        .collect()
}

/// Waits until the files are at rest too, since half a file of credentials may be valid.
async fn changed(paths: &[PathBuf], loaded: &Stamps) {
    loop {
        let before = stamps(paths).await;
        tokio::time::sleep(LOOK_EVERY).await;
        if before != *loaded && before == stamps(paths).await {
            return;
        }
    }
}

fn report(file: &'static str, outcome: Option<Result<()>>) {
    let Some(outcome) = outcome else { return };
    metrics::gauge!("treering_reload_failed", "file" => file).set(u8::from(outcome.is_err()));
    match outcome {
        Ok(()) => tracing::info!(file, "reloaded"),
        Err(error) => tracing::error!(file, "not reloaded: {error:#}"),
    }
}
