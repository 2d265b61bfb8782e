//! SIGHUP: reads the credentials and the certificate again.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

use super::{Args, access::Access, listener::Certificate};

/// A file that cannot be used leaves what it would have replaced in force.
pub fn on_hangup(args: &Args, access: &Access, certificate: Option<Certificate>) -> Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    let (access, credentials) = (access.clone(), args.credentials.clone());
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            report("credentials", credentials.as_ref().map(|path| access.reload(path)));
            report("certificate", certificate.as_ref().map(Certificate::reload));
        }
    });
    Ok(())
}

fn report(file: &'static str, outcome: Option<Result<()>>) {
    let Some(outcome) = outcome else { return };
    metrics::gauge!("treering_reload_failed", "file" => file).set(u8::from(outcome.is_err()));
    match outcome {
        Ok(()) => tracing::info!(file, "reloaded"),
        Err(error) => tracing::error!(file, "not reloaded: {error:#}"),
    }
}
