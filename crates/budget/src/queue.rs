//! Which task of a class runs next, and which queries have waited too long.
//!
//! Tenants take turns. Of a tenant's queries the least used goes first, so that one which needs
//! little never waits for one which needs more. Some turns go to the oldest instead, or a flood of
//! like queries would all be begun and none finished.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque, btree_map},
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
const BURST: Duration = Duration::from_secs(8);
/// A cheap and a heavy query that have then waited this long are refused. In a standing queue, those
/// that are answered have waited nearly as long.
const PATIENCE: [Duration; 2] = [Duration::from_millis(800), Duration::from_secs(1)];

/// A query that has paused this long for memory is refused, even at the front. The one that it waits
/// for may be waiting for it, through work that they share or on another node.
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// The share of the cheap and of the heavy queries' time that goes to the oldest.
const SHARE_OF_OLDEST: [f64; 2] = [0.3, 0.5];

type Id = u64;

pub(crate) struct Queue {
    /// So many queries at the front of a queue are never refused for waiting.
    seats: usize,
    /// By class, for the classes other than the queries'.
    background: [VecDeque<Runnable>; 5],
    queries: HashMap<Id, Entry>,
    /// The queries that have a task to poll, by class and tenant.
    ready: BTreeMap<(Class, u64), Ready>,
    last_tenant: [u64; 5],
    /// Oldest first, whether or not they are ready.
    heavy: BTreeSet<(Instant, Id)>,
    /// By class, how far the oldest queries are ahead of their share, in seconds.
    lead_of_oldest: [f64; 5],
    /// Of the cheap queries and of the heavy ones.
    backlog_age: [Duration; 2],
}

#[derive(Default)]
struct Ready {
    by_use: BTreeSet<(Place, Id)>,
    /// Rules first, so that they have the seats and the turns of the oldest too.
    by_age: BTreeSet<((bool, Instant), Id)>,
}

struct Entry {
    usage: Arc<Usage>,
    tasks: VecDeque<Runnable>,
    /// Where it is in `ready`.
    place: Option<Place>,
    /// Since the last review.
    was_polled: bool,
    waited: Duration,
    paused: Duration,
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
            lead_of_oldest: [0.0; 5],
            backlog_age: [Duration::ZERO; 2],
        }
    }

    pub fn open(&mut self, usage: Arc<Usage>) {
        let (tasks, waited, paused) = Default::default();
        self.queries.insert(
            usage.id,
            Entry { usage, tasks, place: None, was_polled: false, waited, paused },
        );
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

    pub fn has_waiting_query(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn waiting_queries(&self) -> usize {
        self.ready.values().map(|ready| ready.by_age.len()).sum()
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
            let id = self.choose(class, memory)?;
            let entry = self.entry(id);
            // It may have used more since it was put there.
            if entry.place != Some(entry.usage.place()) {
                self.update(id);
                continue;
            }
            entry.was_polled = true;
            let task = entry.tasks.pop_front();
            let tenant = entry.usage.tenant;
            self.last_tenant[class as usize] = tenant;
            self.update(id);
            return task;
        }
    }

    fn choose(&self, class: Class, memory: &Memory) -> Option<Id> {
        let last = self.last_tenant[class as usize];
        let later = self.ready.range((class, last)..=(class, u64::MAX));
        let earlier = self.ready.range((class, 0)..=(class, last));
        let mut tenants = later.filter(|((_, tenant), _)| *tenant != last).chain(earlier);
        tenants.find_map(|(_, Ready { by_use, by_age })| {
            let may_run = (class == Class::Heavy).then(|| memory.may_run(self.heavy()));
            let may_run = |id: &Id| may_run.is_none_or(|may_run| may_run(&self.queries[id].usage));
            match self.is_turn_of_oldest(class) {
                true => by_age.iter().map(|&(_, id)| id).find(may_run),
                false => by_use.iter().map(|&(_, id)| id).find(may_run),
            }
        })
    }

    pub fn is_turn_of_oldest(&self, class: Class) -> bool {
        self.lead_of_oldest[class as usize] < 0.0
    }

    /// Notes how long a poll took, and whose turn that was.
    pub fn end_turn(&mut self, class: Class, was_of_oldest: bool, time: Duration) {
        let share = SHARE_OF_OLDEST[usize::from(class == Class::Heavy)];
        let lead = &mut self.lead_of_oldest[class as usize];
        *lead += time.as_secs_f64() * (f64::from(was_of_oldest) - share);
    }

    fn entry(&mut self, id: Id) -> &mut Entry {
        self.queries.get_mut(&id).expect("an open account is listed")
    }

    /// Moves a query to its present place.
    pub fn update(&mut self, id: Id) {
        let Some(entry) = self.queries.get_mut(&id) else { return };
        let place = entry.usage.place();
        let tenant = entry.usage.tenant;
        if place.class == Class::Heavy {
            self.heavy.insert((entry.usage.born, id));
        }
        let new = Some(place).filter(|_| !entry.tasks.is_empty());
        let old = std::mem::replace(&mut entry.place, new);
        let age = (!entry.usage.is_rule, entry.usage.born);
        if let Some(old) = old.filter(|_| old != new)
            && let btree_map::Entry::Occupied(mut ready) = self.ready.entry((old.class, tenant))
        {
            ready.get_mut().by_use.remove(&(old, id));
            ready.get_mut().by_age.remove(&(age, id));
            if ready.get().by_use.is_empty() {
                ready.remove();
            }
        }
        if let Some(new) = new.filter(|_| old != new) {
            let ready = self.ready.entry((new.class, tenant)).or_default();
            ready.by_use.insert((new, id));
            ready.by_age.insert((age, id));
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

    /// Counts `time` against the queries that are paused for memory.
    pub fn limit_pauses(&mut self, memory: &Memory, time: Duration) {
        let may_run = memory.may_run(self.heavy());
        let paused = self.heavy().filter(|usage| !may_run(usage)).map(|usage| usage.id);
        for id in paused.collect::<Vec<_>>() {
            let entry = self.entry(id);
            entry.paused += if entry.tasks.is_empty() { Duration::ZERO } else { time };
            if entry.paused >= MAX_PAUSE {
                self.refuse(id, Refusal::Memory);
            }
        }
    }

    /// Counts `time` against the queries that have no seat at the cores or the link, and refuses
    /// those whose patience is spent. `for_link` is in order, and `running` has the places of the polls under way.
    pub fn shed(&mut self, running: &[Place], for_link: &[Id], memory: &Memory, time: Duration) {
        // Those that wait must leave newcomers their memory.
        let burst = if memory.is_short() { Duration::ZERO } else { BURST };
        let seats = self.seats;
        let for_cores = self.ready.iter().flat_map(|(&(class, _), ready)| {
            // A task that yields is queued again before its thread has ended the poll.
            let is_queued =
                |poll: &Place| ready.by_age.iter().any(|((_, born), _)| poll.born == Some(*born));
            let running = Vec::from_iter(
                running.iter().filter(|poll| poll.class == class && !is_queued(poll)),
            );
            let older_polls =
                move |born| running.iter().filter(|poll| poll.born < Some(born)).count();
            let waiting = ready
                .by_age
                .iter()
                .enumerate()
                .skip_while(move |(at, ((_, born), _))| at + older_polls(*born) < seats);
            waiting.map(|(_, &(_, id))| id)
        });
        let mut waiting: HashMap<_, _> = for_cores.map(|id| (id, Refusal::Cores)).collect();
        waiting.extend(for_link.iter().skip(self.seats).map(|&id| (id, Refusal::Link)));
        let ages = std::mem::take(&mut self.backlog_age);
        for (id, refusal) in waiting {
            let Some(entry) = self.queries.get_mut(&id) else { continue };
            let class = usize::from(entry.usage.place().class == Class::Heavy);
            self.backlog_age[class] = ages[class] + time;
            if std::mem::take(&mut entry.was_polled) && refusal == Refusal::Cores {
                continue;
            }
            entry.waited += time;
            if ages[class] >= burst && entry.waited >= PATIENCE[class] {
                self.refuse(id, refusal);
            }
        }
    }
}
