//! Reads the credentials, the certificate and tenants' limits again when their files change, and on SIGHUP.

use std::{io, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};
use treering_core::Overrides;

use super::{Args, access::Access, listener::Certificate, tenants};

/// New contents are used once they have lasted this long, since half a file of credentials may be valid.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Each setting follows only its own files, so that a busy one holds up no other.
pub fn on_change(
    args: &Args,
    access: &Access,
    certificate: Option<Certificate>,
    overrides: &Overrides,
) -> Result<()> {
    // From now on the signal does not end the process, even if there is no file.
    drop(signal(SignalKind::hangup())?);
    if let Some(path) = args.credentials.clone() {
        let access = access.clone();
        follow("credentials", [path], move |[text]| access.replace(&String::from_utf8(text)?))?;
    }
    if let Some(path) = args.tenant_limits.clone() {
        let overrides = overrides.clone();
        follow("limits", [path], move |[text]| {
            tenants::replace_limits(&String::from_utf8(text)?, &overrides)
        })?;
    }
    if let Some(certificate) = certificate {
        follow("certificate", certificate.files(), move |[chain, key]| {
            certificate.replace(&chain, &key)
        })?;
    }
    Ok(())
}

/// Gives `apply` the very bytes that were seen to last. If it fails, the earlier ones stay in force.
fn follow<const FILES: usize>(
    setting: &'static str,
    paths: [PathBuf; FILES],
    apply: impl Fn([Vec<u8>; FILES]) -> Result<()> + Send + 'static,
) -> Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        let mut tried = read(&paths).await;
        loop {
            tried = tokio::select! {
                Some(()) = hangups.recv() => read(&paths).await,
                contents = changed(&paths, &tried) => contents,
            };
            let outcome =
                tried.clone().map_err(|kind| io::Error::from(kind).into()).and_then(&apply);
            report(setting, outcome.with_context(|| format!("cannot use {paths:?}")));
        }
    });
    Ok(())
}

/// Times and inodes are left out, since tools write a file anew with the text that it had.
type Contents<const FILES: usize> = Result<[Vec<u8>; FILES], io::ErrorKind>;

async fn read<const FILES: usize>(paths: &[PathBuf; FILES]) -> Contents<FILES> {
    let all = futures::future::try_join_all(paths.iter().map(tokio::fs::read)).await;
    all.map(|all| all.try_into().expect("each path gives one file")).map_err(|error| error.kind())
}

async fn changed<const FILES: usize>(
    paths: &[PathBuf; FILES],
    tried: &Contents<FILES>,
) -> Contents<FILES> {
    loop {
        let before = read(paths).await;
        tokio::time::sleep(LOOK_EVERY).await;
        if before != *tried && before == read(paths).await {
            return before;
        }
    }
}

fn report(file: &'static str, outcome: Result<()>) {
    metrics::gauge!("treering_reload_failed", "file" => file).set(u8::from(outcome.is_err()));
    match outcome {
        Ok(()) => tracing::info!(file, "reloaded"),
        Err(error) => tracing::error!(file, "not reloaded: {error:#}"),
    }
}
