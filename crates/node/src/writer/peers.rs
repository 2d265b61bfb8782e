//! One task for each member of a set that changes with the map.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tokio_util::sync::DropGuard;
use treering_context::{Context, Lane};
use treering_map::MemberId;

/// Each task shares a `T` with whoever asks for it.
#[derive(Default)]
pub(super) struct PeerTasks<T>(BTreeMap<MemberId, (Arc<T>, DropGuard)>);

impl<T: Default> PeerTasks<T> {
    pub fn get(&self, member: MemberId) -> Option<Arc<T>> {
        Some(self.0.get(&member)?.0.clone())
    }

    /// Starts a task for each of the `members` that has none, and stops those of all others.
    pub fn keep<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        cx: &Context,
        members: &BTreeSet<MemberId>,
        task: impl Fn(MemberId, Arc<T>) -> F,
    ) {
        self.0.retain(|member, _| members.contains(member));
        for &member in members {
            self.0.entry(member).or_insert_with(|| {
                let shared = Arc::<T>::default();
                let stop = cx.stop.child_token();
                cx.spawn_until(&stop, Lane::Control, task(member, shared.clone()));
                (shared, stop.drop_guard())
            });
        }
    }
}
