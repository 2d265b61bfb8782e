//! SIGHUP: reads the credentials, the certificate and tenants' limits again.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use treering_core::Overrides;

use super::{Args, access::Access, listener::Certificate, tenants};

/// A file that cannot be used leaves what it would have replaced in force.
pub fn on_hangup(
    args: &Args,
    access: &Access,
    certificate: Option<Certificate>,
    overrides: &Overrides,
) -> Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    let (access, credentials) = (access.clone(), args.credentials.clone());
    let (overrides, limits) = (overrides.clone(), args.tenant_limits.clone());
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            report("credentials", credentials.as_ref().map(|path| access.reload(path)));
            report("certificate", certificate.as_ref().map(Certificate::reload));
            report("limits", limits.as_ref().map(|path| tenants::load_limits(path, &overrides)));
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
