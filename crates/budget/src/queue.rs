//! Which task of a class runs next, and which queries take up [`Room`].
//!
//! Tenants take turns. Of a tenant's queries the least used goes first, so that one which needs
//! little never waits for one which needs more. Some turns go to the oldest instead, or a flood of
//! like queries would all be begun and none finished.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque, btree_map},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use crate::{
    Class, FIRST_LEVEL, LATE, Refusal,
    account::{Owner, Place, Usage},
    jobs::ReadyJobs,
    memory::Memory,
    room::{Cost, Occupant, Room, Stay},
    task::{Runnable, TURN},
};

/// A tenant's heavy queries may be this many times the room. They get in only by being unlike each other.
const MOST_HEAVY_ROOMS: usize = 2;
/// A query that has paused this long for memory is refused, even at the front. The one that it waits
/// for may be waiting for it, through work that they share or on another node.
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// The share of the cheap and of the heavy queries' time that goes to the oldest.
const SHARE_OF_OLDEST: [f64; 2] = [0.3, 0.5];

type Id = u64;

pub(crate) struct Queue {
    pub room: Room,
    pub jobs: ReadyJobs,
    queries: HashMap<Id, Entry>,
    /// The queries that have a task to poll, by class and tenant.
    ready: BTreeMap<(Class, u64), Ready>,
    last_tenant: [u64; 5],
    /// Oldest first, whether or not they are ready.
    heavy: BTreeSet<(Instant, Id)>,
    /// By class, how far the oldest queries are ahead of their share, in seconds.
    lead_of_oldest: [f64; 5],
    /// The queries that waited for the link at the last review.
    for_link: Vec<Id>,
}

#[derive(Default)]
struct Ready {
    by_use: BTreeSet<(Place, Id)>,
    /// Rules first, so that they have the turns of the oldest too.
    by_age: BTreeSet<((bool, Instant), Id)>,
}

struct Entry {
    usage: Arc<Usage>,
    tasks: VecDeque<Runnable>,
    /// Where it is in `ready`.
    place: Option<Place>,
    /// How it is counted in the room.
    occupant: Option<Occupant>,
    came_late: bool,
    /// One that left before it had room has not, and says nothing of the node's pace.
    has_run: bool,
    /// How many of its tasks are being polled.
    polls: usize,
    /// The CPU time of its polls on this node.
    computed: Duration,
    awaits_link: bool,
    /// How many of its tasks may still have room kept for them.
    unredeemed: usize,
    paused: Duration,
}

impl Entry {
    fn as_occupant(&self, class: Class) -> Occupant {
        let stay = match class {
            Class::Heavy => Stay::Heavy,
            _ if self.came_late => Stay::Late,
            _ if self.computed < FIRST_LEVEL => Stay::Brief,
            _ => Stay::Long,
        };
        Occupant { kind: self.usage.kind(), stay }
    }
}

impl Queue {
    pub fn new(cores: usize) -> Self {
        Self {
            room: Room::new(cores),
            jobs: ReadyJobs::default(),
            queries: HashMap::new(),
            ready: BTreeMap::new(),
            last_tenant: [0; 5],
            heavy: BTreeSet::new(),
            lead_of_oldest: [0.0; 5],
            for_link: Vec::new(),
        }
    }

    pub fn open(&mut self, usage: Arc<Usage>) {
        let entry = Entry {
            came_late: !usage.is_rule && usage.born.elapsed() >= LATE,
            usage,
            tasks: VecDeque::new(),
            place: None,
            occupant: None,
            has_run: false,
            polls: 0,
            computed: Duration::ZERO,
            awaits_link: false,
            unredeemed: 0,
            paused: Duration::ZERO,
        };
        self.queries.insert(entry.usage.id, entry);
    }

    /// Each task keeps its account open, so none is left.
    pub fn close(&mut self, id: Id) {
        if let Some(entry) = self.queries.remove(&id) {
            self.heavy.remove(&(entry.usage.born, id));
            entry.occupant.inspect(|&occupant| self.room.leave(occupant));
            if entry.has_run && entry.usage.refusal().is_none() {
                let cost =
                    Cost { here: entry.computed, workers: entry.usage.workers.load(Relaxed) };
                self.room.finish(entry.usage.kind(), cost, Instant::now());
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty() && self.jobs.is_empty()
    }

    pub fn does_cheap_query_wait(&self) -> bool {
        self.ready.first_key_value().is_some_and(|(&(class, _), _)| class == Class::Cheap)
    }

    pub fn push(&mut self, runnable: Runnable) {
        match runnable.metadata().owner() {
            Owner::Background(job) => self.jobs.push(job.class, runnable),
            Owner::Query(usage) => {
                let id = usage.id;
                self.entry(id).tasks.push_back(runnable);
                self.update(id);
            }
        }
    }

    pub fn pop(&mut self, class: Class, memory: &Memory) -> Option<Runnable> {
        if !matches!(class, Class::Cheap | Class::Heavy) {
            return self.jobs.pop(class);
        }
        loop {
            let id = self.choose(class, memory)?;
            let entry = self.entry(id);
            // It may have used more since it was put there.
            if entry.place != Some(entry.usage.place()) {
                self.update(id);
                continue;
            }
            entry.has_run = true;
            entry.polls += 1;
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

    pub fn begin_task(&mut self, id: Id) {
        self.entry(id).unredeemed += 1;
    }

    /// Gives up the room that was kept for one of a query's tasks.
    pub fn redeem(&mut self, id: Id) {
        if let Some(entry) = self.queries.get_mut(&id).filter(|entry| entry.unredeemed > 0) {
            entry.unredeemed -= 1;
            self.room.redeem(entry.usage.kind());
        }
    }

    /// Notes the end of a poll that [`Self::pop`] began, and the CPU time that it `used`.
    pub fn end_poll(&mut self, id: Id, used: Duration) {
        if used >= TURN {
            self.redeem(id);
        }
        if let Some(entry) = self.queries.get_mut(&id) {
            entry.polls -= 1;
            entry.computed += used;
            self.update(id);
        }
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
        let is_here = !entry.tasks.is_empty() || entry.polls > 0 || entry.awaits_link;
        let occupant = is_here.then(|| entry.as_occupant(place.class));
        let former = std::mem::replace(&mut entry.occupant, occupant);
        if former != occupant {
            former.inspect(|&former| self.room.leave(former));
            occupant.inspect(|&occupant| self.room.enter(occupant));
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

    /// Counts in the room those queries that now wait for the link.
    pub fn note_link(&mut self, waiting: Vec<Id>) {
        let before = std::mem::replace(&mut self.for_link, waiting.clone());
        for (ids, awaits_link) in [(before, false), (waiting, true)] {
            for id in ids {
                if let Some(entry) = self.queries.get_mut(&id) {
                    entry.awaits_link = awaits_link;
                    self.update(id);
                }
            }
        }
    }

    /// Stops the youngest of a tenant's heavy queries once they are so many that all would time out.
    pub fn limit_heavy(&mut self) {
        let most = MOST_HEAVY_ROOMS * self.room.size();
        let mut counts = HashMap::<u64, usize>::new();
        let is_surplus = |usage: &&Usage| {
            let count = counts.entry(usage.tenant).or_default();
            *count += usize::from(self.queries[&usage.id].occupant.is_some());
            *count > most && !usage.is_rule
        };
        for id in Vec::from_iter(self.heavy().filter(is_surplus).map(|usage| usage.id)) {
            self.refuse(id, Refusal::Cores);
        }
    }
}
