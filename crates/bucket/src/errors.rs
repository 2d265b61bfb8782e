//! What the store's errors mean.

use std::{error::Error as StdError, fmt::Display, iter::successors};

use object_store::{Error as StoreError, RetryError};
use treering_core::Error;

/// How S3 and GCS, and Azure, say that a bucket has no such object.
const NO_SUCH_OBJECT: [&str; 2] = ["NoSuchKey", "BlobNotFound"];
const RANGE_NOT_SATISFIABLE: u16 = 416;
/// GCS and R2 throttle with the first, and S3 and Azure with the second.
const THROTTLING: [u16; 2] = [429, 503];

/// An error that another attempt may cure: [`Error::Overloaded`] if the store asks for fewer requests.
pub(super) fn unavailable(error: StoreError) -> Error {
    let status = reply(&error).and_then(RetryError::status);
    let cause = format!("object store: {error}");
    if status.is_some_and(|code| THROTTLING.contains(&code.as_u16())) || cause.contains("SlowDown")
    {
        return Error::Overloaded(cause);
    }
    Error::Unavailable(cause)
}

/// Whether this is how GCS and R2 refuse a second write of an object within a second. They may do so
/// before they test its condition.
pub(super) fn is_too_soon(error: &impl Display) -> bool {
    error.to_string().contains("429 Too Many Requests")
}

/// Whether this is how S3 refuses a write that has raced another, of which neither may be stored.
pub(super) fn is_race(error: &StoreError) -> bool {
    error.to_string().contains("ConditionalRequestConflict")
}

/// The HTTP reply behind an error.
fn reply(error: &StoreError) -> Option<&RetryError> {
    let first: &(dyn StdError + 'static) = error;
    successors(Some(first), |&error| error.source()).find_map(|error| error.downcast_ref())
}

/// Whether the bucket itself says that it has no such object. A missing bucket answers 404 too, and
/// so does a proxy with no backend.
pub(super) fn is_absent(error: &StoreError) -> bool {
    let names_the_object = |reply: &RetryError| {
        reply.body().is_some_and(|body| NO_SUCH_OBJECT.iter().any(|code| body.contains(code)))
    };
    matches!(error, StoreError::NotFound { .. }) && reply(error).is_none_or(names_the_object)
}

/// Whether the object ends before the range that was asked for begins.
pub(super) fn is_past_end(error: &StoreError) -> bool {
    let status = reply(error).and_then(RetryError::status);
    status.is_some_and(|status| status.as_u16() == RANGE_NOT_SATISFIABLE)
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use async_trait::async_trait;
    use object_store::{
        ClientOptions, ObjectStoreExt, RetryConfig, UpdateVersion,
        aws::AmazonS3Builder,
        client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
        path::Path,
    };
    use treering_core::Timestamp;

    use super::*;
    use crate::{Bucket, FileStore, Object};

    /// Gives every request this status and body.
    #[derive(Clone, Debug)]
    struct Always(u16, &'static str);

    #[async_trait]
    impl HttpService for Always {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            let body = if request.method() == "HEAD" { "" } else { self.1 };
            let mut reply = HttpResponse::new(body.to_owned().into());
            *reply.status_mut() = self.0.try_into().unwrap();
            reply.headers_mut().insert("content-length", self.1.len().into());
            Ok(reply)
        }
    }

    impl HttpConnector for Always {
        fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
            Ok(HttpClient::new(self.clone()))
        }
    }

    fn bucket(answer: Always) -> Bucket {
        let store = AmazonS3Builder::new().with_bucket_name("b").with_skip_signature(true);
        let store = store.with_endpoint("http://127.0.0.1").with_allow_http(true);
        let store = store.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let store = store.with_http_connector(answer).build().unwrap();
        Bucket::data(Arc::new(store)).giving_up_after(Duration::from_secs(5))
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_bucket_can_say_that_an_object_is_absent() {
        let path = Path::from("a");
        for (body, is_absent) in [
            ("<Error><Code>NoSuchKey</Code></Error>", true),
            ("<Error><Code>BlobNotFound</Code></Error>", true),
            ("<Error><Code>NoSuchBucket</Code></Error>", false),
            ("404 page not found", false),
            ("", false),
        ] {
            let bucket = bucket(Always(404, body));
            assert_eq!(matches!(bucket.get(&path).await, Ok(None)), is_absent, "{body}");
            let files = FileStore::new(&bucket);
            for error in [files.get(&path).await.unwrap_err(), files.head(&path).await.unwrap_err()]
            {
                assert_eq!(matches!(error, StoreError::NotFound { .. }), is_absent, "{body}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn not_modified_gives_the_known_object_and_never_means_absent() {
        let bucket = bucket(Always(304, ""));
        let path = Path::from("a");
        let version = UpdateVersion { e_tag: Some("tag".into()), version: None };
        let known = Object { bytes: "known".into(), version, modified: Timestamp(7) };
        assert_eq!(bucket.get_again(&path, &known).await.unwrap().unwrap().bytes, known.bytes);
        assert!(matches!(bucket.get(&path).await, Err(Error::Unavailable(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_conflict_that_stored_nothing_is_no_success() {
        let bucket = bucket(Always(409, "<Error><Code>ConditionalRequestConflict</Code></Error>"));
        assert!(bucket.put_if_absent(&"a".into(), "b".into()).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn an_error_under_a_status_of_success_is_no_object() {
        let bucket = bucket(Always(200, "<Error></Error>"));
        let path = Path::from("a");
        assert!(matches!(bucket.get(&path).await, Err(Error::Unavailable(_))));
        let files = FileStore::new(&bucket);
        assert!(files.get(&path).await.is_err() && files.head(&path).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_429_says_that_a_write_came_too_soon() {
        for status in THROTTLING {
            let error =
                bucket(Always(status, "")).store.put(&"a".into(), "b".into()).await.unwrap_err();
            assert_eq!(is_too_soon(&error), status == 429, "{error}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_range_past_the_end_is_not_asked_for_again() {
        let found = bucket(Always(416, "")).download(&Path::from("a"), Some(99..200)).await;
        assert!(matches!(found, Err(Error::Corrupt(_))), "{found:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn an_offer_that_races_another_write_is_made_again() {
        let bucket = bucket(Always(409, "<Error><Code>ConditionalRequestConflict</Code></Error>"));
        let bucket = bucket.giving_up_after(Duration::from_secs(1));
        assert!(bucket.offer(&Path::from("mark"), "seal".into()).await.is_err());
    }
}
