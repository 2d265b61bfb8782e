//! First contact with a bucket: telling a mistake, which ends a node, from a store in trouble,
//! which a node waits out.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use futures::StreamExt;
use object_store::{
    ObjectStore,
    client::{HttpError, HttpErrorKind},
};
use tokio::time::{Instant, sleep};
use treering_core::Error;

use super::{Bucket, Traffic, credentials::NoCredentials};

/// For a store that throttles, fails or drops connections.
const WAIT_FOR_HEALTH: Duration = Duration::from_secs(600);
/// An address that takes no connection, or at which a proxy finds no store, is more likely mistyped
/// than down.
const WAIT_FOR_CONNECTION: Duration = Duration::from_secs(15);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How S3 and GCS, and Azure, say that there is no such bucket.
const NO_SUCH_BUCKET: [&str; 2] = ["NoSuchBucket", "ContainerNotFound"];
/// Codes that come with status 400, but say that a request was slow, throttled or damaged on its way.
const PASSING_FAULTS: [&str; 5] =
    ["RequestTimeout", "Throttling", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch"];

impl Bucket {
    /// Fails, with the fix, if the bucket is absent, closed to these credentials or out of reach.
    pub async fn probe(&self, store: &Arc<dyn ObjectStore>) -> Result<()> {
        let Some(Err(error)) = store.list(Some(&"probe".into())).next().await else {
            return Ok(());
        };
        let cause = error.to_string();
        let fix = match http_status(&cause) {
            _ if causes(&error).any(|cause| cause.is::<NoCredentials>()) => {
                "it has no credentials: set them (AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY on \
                 S3), or check the machine's or pod's identity"
            }
            Some(status) if is_transient(status, &cause) => "the store is throttling or failing",
            Some(301) => "the bucket is in another region: set AWS_REGION",
            Some(400) => {
                "the store refused the request: check the region, and whether the credentials \
                 have expired"
            }
            Some(404) if is_no_store(&cause) => {
                "no store answers there: check its address (AWS_ENDPOINT on S3), and --store"
            }
            Some(404) => "the bucket does not exist: create it, or correct --store",
            Some(401 | 403) => {
                "the credentials were refused: check them (AWS_ACCESS_KEY_ID and \
                 AWS_SECRET_ACCESS_KEY on S3), and that they may list, read, write and delete \
                 under the prefix"
            }
            _ => "the store did not answer: check its address (AWS_ENDPOINT and AWS_REGION on S3)",
        };
        let message = format!("cannot use {self}: {fix}\n{cause}");
        Err(if failed_to_connect(&error) { NoConnection(message).into() } else { anyhow!(message) })
    }

    /// Probes the bucket and runs `start`, again and again while the trouble looks transient.
    pub async fn once_usable<T, F: Future<Output = Result<T, Error>>>(
        &self,
        start: impl Fn() -> F,
    ) -> Result<T> {
        let store = self.connect(Traffic::Command)?;
        let began = Instant::now();
        let mut connected_at = began;
        loop {
            let error = match self.probe(&store).await {
                Ok(()) => match start().await {
                    Err(error @ Error::Unavailable(_)) => error.into(),
                    started => return Ok(started?),
                },
                Err(error) => error,
            };
            let cause = error.to_string();
            if !error.is::<NoConnection>() && !is_no_store(&cause) {
                connected_at = Instant::now();
            }
            if http_status(&cause).is_some_and(|status| !is_transient(status, &cause))
                && !is_no_store(&cause)
                || connected_at.elapsed() >= WAIT_FOR_CONNECTION
                || began.elapsed() >= WAIT_FOR_HEALTH
            {
                return Err(error);
            }
            tracing::warn!(%error, "waiting for the object store");
            sleep(RETRY_AFTER).await;
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct NoConnection(String);

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source())
}

fn failed_to_connect(error: &object_store::Error) -> bool {
    let kind = causes(error).find_map(|cause| cause.downcast_ref().map(HttpError::kind));
    kind == Some(HttpErrorKind::Connect)
}

/// Read from the text, which is all that is left of an error that `start` has passed on.
fn http_status(error: &str) -> Option<u16> {
    if error.contains("redirect without LOCATION") {
        return Some(301);
    }
    error.split_once("status code: ")?.1.get(..3)?.parse().ok()
}

/// A 404 that is not the store's own, such as a proxy gives while it has no backend.
fn is_no_store(error: &str) -> bool {
    http_status(error) == Some(404) && !NO_SUCH_BUCKET.iter().any(|code| error.contains(code))
}

fn is_transient(status: u16, error: &str) -> bool {
    matches!(status, 408 | 409 | 429 | 500 | 502..)
        || PASSING_FAULTS.iter().any(|code| error.contains(&format!("<Code>{code}")))
}
