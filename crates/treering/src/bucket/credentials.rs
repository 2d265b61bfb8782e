//! Credentials that outlast a failed refresh.
//!
//! `object_store` refreshes a token minutes before it expires, and holds or fails every request
//! until that works. Here requests use the last token, and a task of its own does the refreshing.

use std::{
    fmt::Debug,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use object_store::{CredentialProvider, Result};
use parking_lot::Mutex;

/// The provider answers from its own cache until a refresh is due.
const ASK_EVERY: Duration = Duration::from_secs(5);
/// A request for a token that takes longer is given up and made again. The provider would wait as
/// long as a transfer may take, which outlasts the old token.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(10);

/// Tells an error of the service that gives credentials from one of the store.
#[derive(Debug, thiserror::Error)]
#[error("no credentials could be had: {0}")]
pub struct NoCredentials(#[source] Box<dyn std::error::Error + Send + Sync>);

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

#[derive(Debug)]
pub struct LastGood<T> {
    provider: Provider<T>,
    last: Mutex<Option<Arc<T>>>,
}

impl<T: Debug + Send + Sync + 'static> LastGood<T> {
    pub fn wrap(provider: &Provider<T>) -> Provider<T> {
        let wrapped = Arc::new(Self { provider: provider.clone(), last: Mutex::default() });
        tokio::spawn(Self::keep_refreshing(Arc::downgrade(&wrapped)));
        wrapped
    }

    async fn refresh(&self) -> Result<Arc<T>> {
        let request = tokio::time::timeout(REFRESH_TIMEOUT, self.provider.get_credential());
        let credential = async { Ok(request.await??) }.await.map_err(|cause| {
            object_store::Error::Generic { store: "store", source: Box::new(NoCredentials(cause)) }
        })?;
        Ok(self.last.lock().insert(credential).clone())
    }

    async fn keep_refreshing(wrapped: Weak<Self>) {
        loop {
            tokio::time::sleep(ASK_EVERY).await;
            let Some(wrapped) = wrapped.upgrade() else { return };
            let is_in_use = wrapped.last.lock().is_some();
            if is_in_use && let Err(error) = wrapped.refresh().await {
                tracing::warn!(%error, "cannot refresh the store's credentials, so the last are kept");
            }
        }
    }
}

#[async_trait]
impl<T: Debug + Send + Sync + 'static> CredentialProvider for LastGood<T> {
    type Credential = T;

    async fn get_credential(&self) -> Result<Arc<T>> {
        let last = self.last.lock().clone();
        match last {
            Some(credential) => Ok(credential),
            None => self.refresh().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    /// Takes so long to give a token, or to fail.
    #[derive(Debug)]
    struct Issuer(Mutex<(Duration, Option<u32>)>);

    #[async_trait]
    impl CredentialProvider for Issuer {
        type Credential = u32;

        async fn get_credential(&self) -> Result<Arc<u32>> {
            let (delay, token) = *self.0.lock();
            sleep(delay).await;
            let failure = || object_store::Error::Generic { store: "test", source: "500".into() };
            token.map(Arc::new).ok_or_else(failure)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_old_token_is_used_at_once_while_a_refresh_fails_or_hangs() {
        let issuer = Arc::new(Issuer(Mutex::new((Duration::ZERO, None))));
        let provider = LastGood::wrap(&(issuer.clone() as Provider<u32>));
        assert!(provider.get_credential().await.is_err());
        *issuer.0.lock() = (Duration::ZERO, Some(1));
        assert_eq!(*provider.get_credential().await.unwrap(), 1);
        for (delay_seconds, token, expected) in [(0, None, 1), (30, None, 1), (1, Some(2), 2)] {
            *issuer.0.lock() = (Duration::from_secs(delay_seconds), token);
            sleep(Duration::from_secs(50)).await;
            assert_eq!(*provider.get_credential().now_or_never().unwrap().unwrap(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_never_answered_does_not_hold_up_the_next_token() {
        let issuer = Arc::new(Issuer(Mutex::new((Duration::ZERO, Some(1)))));
        let provider = LastGood::wrap(&(issuer.clone() as Provider<u32>));
        assert_eq!(*provider.get_credential().await.unwrap(), 1);
        *issuer.0.lock() = (Duration::from_secs(300), None);
        sleep(Duration::from_secs(12)).await;
        *issuer.0.lock() = (Duration::ZERO, Some(2));
        sleep(Duration::from_secs(20)).await;
        assert_eq!(*provider.get_credential().await.unwrap(), 2);
    }
}
