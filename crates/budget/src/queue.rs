//! Which task of a class runs next, and which queries have waited too long.
//!
//! Tenants take turns. Of a tenant's cheap queries the least used goes first, so that one which
//! needs little never waits for one which needs more. Its oldest heavy queries take turns, so that
//! some finish however many arrive.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use crate::{
    Class, Refusal,
    account::{Owner, Place, Usage},
    memory::Memory,
    task::Runnable,
};

/// A burst is worked off. Once queries have been waiting without a break for this long, it is not one.
const BURST: Duration = Duration::from_secs(4);
/// A query that has then waited this long is refused.
const PATIENCE: Duration = Duration::from_secs(1);

type Id = u64;

pub(crate) struct Queue {
    /// So many of a tenant's queries are being served, and are never refused for waiting.
    seats: usize,
    /// By class, for the classes other than the queries'.
    background: [VecDeque<Runnable>; 5],
    queries: HashMap<Id, Entry>,
    /// The queries that have a task to poll, by class and tenant.
    ready: BTreeMap<(Class, u64), BTreeSet<(Place, Id)>>,
    last_tenant: [u64; 5],
    /// Oldest first, whether or not they are ready.
    heavy: BTreeSet<(Instant, Id)>,
    polls: u64,
    backlog_age: Duration,
}

struct Entry {
    usage: Arc<Usage>,
    tasks: VecDeque<Runnable>,
    /// Where it is in `ready`.
    place: Option<Place>,
    last_poll: u64,
    waited: Duration,
}

impl Queue {
    pub fn new(cores: usize) -> Self {
        Self {
            seats: 2 * cores + 2,
            background: Default::default(),
            queries: HashMap::new(),
            ready: BTreeMap::new(),
            last_tenant: [0; 5],
            heavy: BTreeSet::new(),
            polls: 0,
            backlog_age: Duration::ZERO,
        }
    }

    pub fn open(&mut self, usage: Arc<Usage>) {
        let (tasks, waited) = Default::default();
        self.queries.insert(usage.id, Entry { usage, tasks, place: None, last_poll: 0, waited });
    }

    /// Each task keeps its account open, so none is left.
    pub fn close(&mut self, id: Id) {
        if let Some(entry) = self.queries.remove(&id) {
            self.heavy.remove(&(entry.usage.born, id));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty() && self.background.iter().all(VecDeque::is_empty)
    }

    pub fn push(&mut self, runnable: Runnable) {
        match runnable.metadata().owner() {
            &Owner::Background(class) => self.background[class as usize].push_back(runnable),
            Owner::Query(usage) => {
                let id = usage.id;
                self.entry(id).tasks.push_back(runnable);
                self.update(id);
            }
        }
    }

    pub fn pop(&mut self, class: Class, memory: &Memory) -> Option<Runnable> {
        if !matches!(class, Class::Cheap | Class::Heavy) {
            return self.background[class as usize].pop_front();
        }
        loop {
            let (tenant, place, id) = self.choose(class, memory)?;
            // It may have used more since it was put there.
            if self.entry(id).usage.place() != place {
                self.update(id);
                continue;
            }
            (self.polls, self.last_tenant[class as usize]) = (self.polls + 1, tenant);
            self.entry(id).last_poll = self.polls;
            let task = self.entry(id).tasks.pop_front();
            self.update(id);
            return task;
        }
    }

    fn choose(&self, class: Class, memory: &Memory) -> Option<(u64, Place, Id)> {
        let last = self.last_tenant[class as usize];
        let later = self.ready.range((class, last)..=(class, u64::MAX));
        let earlier = self.ready.range((class, 0)..=(class, last));
        let mut tenants = later.filter(|((_, tenant), _)| *tenant != last).chain(earlier);
        tenants.find_map(|(&(_, tenant), ready)| {
            let &(place, id) = if class == Class::Cheap {
                ready.first()
            } else {
                let may_run = memory.may_run(self.heavy());
                let seated = ready.iter().filter(|(_, id)| may_run(&self.queries[id].usage));
                seated.take(self.seats).min_by_key(|(_, id)| self.queries[id].last_poll)
            }?;
            Some((tenant, place, id))
        })
    }

    fn entry(&mut self, id: Id) -> &mut Entry {
        self.queries.get_mut(&id).expect("an open account is listed")
    }

    /// Moves a query to its present place.
    pub fn update(&mut self, id: Id) {
        let Some(entry) = self.queries.get_mut(&id) else { return };
        let (place, tenant) = (entry.usage.place(), entry.usage.tenant);
        if place.class == Class::Heavy {
            self.heavy.insert((entry.usage.born, id));
        }
        let new = Some(place).filter(|_| !entry.tasks.is_empty());
        let old = std::mem::replace(&mut entry.place, new);
        if let Some(new) = new.filter(|&new| Some(new) != old) {
            self.ready.entry((new.class, tenant)).or_default().insert((new, id));
        }
        if let Some(old) = old.filter(|&old| Some(old) != new)
            && let Some(ready) = self.ready.get_mut(&(old.class, tenant))
            && ready.remove(&(old, id))
            && ready.is_empty()
        {
            self.ready.remove(&(old.class, tenant));
        }
    }

    /// The heavy queries, oldest first, with those that are refused and have yet to let go.
    pub fn heavy(&self) -> impl DoubleEndedIterator<Item = &Usage> {
        self.heavy.iter().map(|(_, id)| &*self.queries[id].usage)
    }

    pub fn refuse(&mut self, id: Id, refusal: Refusal) {
        if let Some(entry) = self.queries.get(&id) {
            entry.usage.refuse(refusal);
            self.update(id);
        }
    }

    pub fn refuse_heavy(&mut self, refusal: Refusal) {
        let heavy: Vec<_> = self.heavy().map(|usage| usage.id).collect();
        heavy.into_iter().for_each(|id| self.refuse(id, refusal));
    }

    /// Counts `time` against the queries that have no seat at the cores or the link, and refuses
    /// those whose patience is spent. `for_link` is in order, and `running` counts each class's polls.
    pub fn shed(&mut self, running: [usize; 5], for_link: &[Id], time: Duration) {
        let for_cores = self.ready.iter().flat_map(|(&(class, _), ready)| {
            ready.iter().skip(self.seats.saturating_sub(running[class as usize]))
        });
        let mut waiting: HashMap<_, _> = for_cores.map(|&(_, id)| (id, Refusal::Cores)).collect();
        waiting.extend(for_link.iter().skip(self.seats).map(|&id| (id, Refusal::Link)));
        self.backlog_age =
            if waiting.is_empty() { Duration::ZERO } else { self.backlog_age + time };
        for (id, refusal) in waiting {
            let Some(entry) = self.queries.get_mut(&id) else { continue };
            entry.waited += time;
            if self.backlog_age >= BURST && entry.waited >= PATIENCE {
                self.refuse(id, refusal);
            }
        }
    }
}
