//! One watch on each worker for all the queries that have long waited in its line.
//!
//! A watch of its own wakes a query several times a second. Those of a backlog took a quarter of the cores that it waited for.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::{sync::SetOnce, time::timeout};
use treering_core::budget::{LATE, Task};
use treering_map::MemberId;

#[derive(Default)]
pub struct Silences(Mutex<BTreeMap<MemberId, Weak<Watch>>>);

/// Ends with the last wait that shares it.
struct Watch {
    is_silent: Arc<SetOnce<()>>,
    _task: Task<()>,
}

impl Silences {
    /// Ends when a future of `until_silent` does.
    pub async fn wait<F: Future<Output = ()> + Send + 'static>(
        &self,
        worker: MemberId,
        until_silent: impl Fn() -> F,
    ) {
        if timeout(LATE, until_silent()).await.is_err() {
            self.watch(worker, until_silent).is_silent.wait().await;
        }
    }

    fn watch<F: Future<Output = ()> + Send + 'static>(
        &self,
        worker: MemberId,
        until_silent: impl Fn() -> F,
    ) -> Arc<Watch> {
        let mut watches = self.0.lock();
        if let Some(watch) = watches.get(&worker).and_then(Weak::upgrade) {
            return watch;
        }
        let is_silent = Arc::new(SetOnce::new());
        let told = is_silent.clone();
        let silence = until_silent();
        let task = tokio::spawn(async move {
            silence.await;
            _ = told.set(());
        });
        let watch = Arc::new(Watch { is_silent, _task: task.into() });
        watches.retain(|_, watch| watch.strong_count() > 0);
        watches.insert(worker, Arc::downgrade(&watch));
        watch
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
        time::Duration,
    };

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_backlog_shares_one_watch_which_ends_with_it_and_tells_all_of_a_silence() {
        let silences = Silences::default();
        let looks = Arc::new(AtomicUsize::new(0));
        let stops_at = Instant::now() + Duration::from_secs(20);
        let until_silent = || {
            let looks = looks.clone();
            async move {
                while Instant::now() < stops_at {
                    sleep(Duration::from_secs(1)).await;
                    looks.fetch_add(1, Relaxed);
                }
            }
        };
        let backlog = || join_all((0..1000).map(|_| silences.wait(MemberId(1), until_silent)));
        assert!(timeout(Duration::from_secs(10), backlog()).await.is_err());
        sleep(Duration::from_secs(5)).await;
        assert_eq!(looks.load(Relaxed), 9);
        backlog().await;
        assert_eq!(Instant::now(), stops_at + LATE);
    }
}
