//! A query starts only once every worker that it needs has given it room.
//!
//! Each reply of a calm worker grants [`Credit`], which lets the next tasks go without asking. Once that
//! is used up, a query asks the worker, and waits unstarted in its line. Room that is granted lapses if
//! its query goes on waiting for other workers, so there is no deadlock. `journal/admission.md` has the reasons.

mod patience;
mod silence;
#[cfg(test)]
mod simulation;

use std::{collections::BTreeMap, time::Duration};

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::Instant;
use treering_core::{
    Result,
    budget::{Credit, LATE, Rank, room::PACE},
};
use treering_map::MemberId;

pub use self::{
    patience::{LONGEST_WAIT, Patience, QUERY_BYTES},
    silence::Silences,
};

/// Credit lapses this long after its first use, unless a reply renews it. So a worker that has become
/// too busy to reply, or has stopped, is sent little more.
const LAPSES_AFTER: Duration = PACE;
/// A worker that has not replied for this long has probably left.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(600);

/// Sleeps until a query that has waited `since` then should look again whether it waits in the right place.
/// That is ever less often, or thousands of waiting queries would take the cores that they wait for.
pub async fn until_next_look(since: Instant, least: Duration) {
    tokio::time::sleep(since.elapsed().clamp(least, 4 * LATE)).await;
}

/// Whether a worker with this credit takes a task that is usually another's.
pub fn takes_offers(credit: Credit, rank: &Rank) -> bool {
    credit.waiting == 0 && credit.covers(rank)
}

/// Admits one operand of a join, and ends once all have room. They ask in turn, so that a worker is asked once,
/// and does not keep room for one operand while the other waits in its line.
pub async fn with_siblings<T>(
    asking: &tokio::sync::Mutex<()>,
    admit: impl Future<Output = Result<T>>,
) -> Result<T> {
    let turn = asking.lock().await;
    // Lets the others queue.
    tokio::task::yield_now().await;
    let admitted = admit.await?;
    drop(turn);
    drop(asking.lock().await);
    Ok(admitted)
}

/// What each worker has granted this querier.
#[derive(Default)]
pub struct Credits(Mutex<BTreeMap<MemberId, Granted>>);

struct Granted {
    credit: Credit,
    heard_at: Instant,
    first_used_at: Option<Instant>,
}

impl Granted {
    fn is_usable(&self, rank: &Rank, now: Instant) -> bool {
        self.credit.covers(rank) && self.first_used_at.is_none_or(|at| now < at + LAPSES_AFTER)
    }
}

impl Credits {
    pub fn note(&self, worker: MemberId, credit: Credit) {
        let now = Instant::now();
        let mut all = self.0.lock();
        if all.insert(worker, Granted { credit, heard_at: now, first_used_at: None }).is_none() {
            all.retain(|_, granted| now < granted.heard_at + FORGOTTEN_AFTER);
        }
    }

    /// Whether a worker has just told of a line. Older news says nothing, since a line may be gone in one pace.
    pub fn has_line(&self, worker: MemberId, rank: &Rank) -> bool {
        let has_line = |granted: &Granted| {
            !takes_offers(granted.credit, rank) && granted.heard_at.elapsed() < PACE
        };
        self.0.lock().get(&worker).is_some_and(has_line)
    }

    /// Ends once all `shares` have room. `ask` waits for it at one share's worker, and gives that
    /// share or others in its place.
    ///
    /// The worker with the longest line is asked alone at first. Most queries that are refused then
    /// cost one call, however many workers they need.
    pub async fn take_room<S, F: Future<Output = Result<Vec<S>>>>(
        &self,
        mut shares: Vec<S>,
        worker_of: impl Fn(&S) -> MemberId,
        rank: impl Fn() -> Rank,
        ask: impl Fn(S) -> F,
    ) -> Result<Vec<S>> {
        let mut admitted = match self.longest_line(shares.iter().map(&worker_of), &rank()) {
            Some(position) => ask(shares.swap_remove(position)).await?,
            None => Vec::new(),
        };
        let rank = rank();
        let lacking = shares.extract_if(.., |share| !self.has_credit(worker_of(share), &rank));
        let asks = Vec::from_iter(lacking.map(ask));
        admitted.extend(try_join_all(asks).await?.into_iter().flatten());
        // Only now, or the credit of all the others would lapse while one worker is waited for.
        shares.iter().for_each(|share| self.spend(worker_of(share)));
        admitted.extend(shares);
        Ok(admitted)
    }

    /// The position of the worker that last told of the most waiting queries, of those that gave this query no credit.
    fn longest_line(&self, workers: impl Iterator<Item = MemberId>, rank: &Rank) -> Option<usize> {
        let all = self.0.lock();
        let lines = workers.map(|worker| {
            let credit = all.get(&worker).map(|granted| granted.credit);
            credit.filter(|credit| !credit.covers(rank)).map_or(0, |credit| credit.waiting)
        });
        let longest = lines.enumerate().max_by_key(|&(_, waiting)| waiting);
        longest.filter(|&(_, waiting)| waiting > 0).map(|(position, _)| position)
    }

    /// A worker that has never replied is sent one task without being asked.
    fn has_credit(&self, worker: MemberId, rank: &Rank) -> bool {
        self.0.lock().get(&worker).is_none_or(|granted| granted.is_usable(rank, Instant::now()))
    }

    fn spend(&self, worker: MemberId) {
        let now = Instant::now();
        let unheard = Granted { credit: Credit::default(), heard_at: now, first_used_at: None };
        let mut all = self.0.lock();
        let granted = all.entry(worker).or_insert(unheard);
        granted.credit.tasks = granted.credit.tasks.saturating_sub(1);
        granted.first_used_at.get_or_insert(now);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_operands_of_a_join_ask_each_worker_once_and_start_together() {
        let asking = Default::default();
        let admitted = RefCell::new(Vec::new());
        let admit = async |worker: u32| {
            if !admitted.borrow().contains(&worker) {
                tokio::time::sleep(LATE).await;
                admitted.borrow_mut().push(worker);
            }
            Ok(())
        };
        let operand =
            async |worker| with_siblings(&asking, admit(worker)).await.map(|()| Instant::now());
        let starts = try_join_all([1, 1, 2].map(operand)).await.unwrap();
        assert_eq!(admitted.take(), [1, 2]);
        assert_eq!(starts, [Instant::now(); 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn credit_lapses_without_a_reply_but_not_while_another_worker_is_waited_for() {
        let credits = Credits::default();
        let [calm, full] = [1, 2].map(MemberId);
        credits.note(calm, Credit { tasks: 9, ..Credit::default() });
        credits.note(full, Credit::default());
        let asked_of = async |workers: &[MemberId]| {
            let asked = RefCell::new(Vec::new());
            let ask = |worker| {
                asked.borrow_mut().push(worker);
                async move {
                    tokio::time::sleep(2 * LAPSES_AFTER).await;
                    Ok(vec![worker])
                }
            };
            let room = credits.take_room(workers.to_vec(), |&worker| worker, Rank::default, ask);
            assert_eq!(room.await.unwrap().len(), workers.len());
            asked.take()
        };
        assert_eq!(asked_of(&[calm, full]).await, [full]);
        assert_eq!(asked_of(&[calm, full]).await, [full]);
        assert_eq!(asked_of(&[calm]).await, [calm]);
    }
}
