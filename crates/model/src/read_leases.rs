//! Read leases: when a lost owner's successor may skip the grant wait (`protocol/lease.rs`,
//! `context/freshness.rs` and `coordinator/leases.rs`).
//!
//! The map names a grantor for the owner: the coordinator, or the deputy if the owner is the
//! coordinator. Both cases are a request stamped by the owner, and a renewal that echoes the stamp.
//! Either of two other nodes may write the map at any time, and a write lands any time later.

use stateright::{Model, Property};

use crate::{prove, refute};

const GENERATIONS: u8 = 2;
const FRESH_TICKS: u8 = 3;
const LEASE_TICKS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// An owner answers only under a lease, or on a map read since the request arrived.
    LeaseCheck,
    /// A lease runs from its request, not from its renewal's arrival.
    CountFromRequest,
    /// A grantor keeps its promise to the end.
    FullExpiry,
    /// A grantor that has begun to write the expiry renews nothing until it knows the outcome.
    NoRenewalMeanwhile,
    /// A renewal after an expiry counts only on a map that shows the expiry.
    RenewalNamesGeneration,
    /// A lease counts only while the owner's map names its grantor.
    SameGrantor,
    /// A grantor skips the wait only if the owner has asked under this appointment.
    HeardUnderAppointment,
    /// The wait is skipped only if the lost owner's own was over.
    OlderWaitsOver,
}

struct ReadLeases {
    removed: Option<Safeguard>,
}

/// A node, and the generation that appointed it.
type Grantor = (u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Map {
    generation: u8,
    grantor: Grantor,
    /// Whether the database has gone to another node, and if so whether that may skip the wait.
    moved: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Renewal {
    grantor: Grantor,
    generation: u8,
    ticks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Other {
    map: Map,
    promise: Option<(Grantor, u8)>,
    /// The generation that expires the lease.
    bar: u8,
    writing: Option<Map>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Message {
    Request(Grantor, u8),
    Renewal(Renewal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    bucket: Map,
    owners_map: Map,
    fresh_ticks: u8,
    lease: Option<Renewal>,
    message: Option<Message>,
    others: [Other; 2],
    /// For so long a node may answer from a map from before the owner's grant.
    older_ticks: u8,
    wait_ticks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Tick,
    OwnerPolls,
    Ask,
    Deliver,
    /// A grantor hears a member that it is about to cordon, and renews nothing.
    Decline,
    Poll(u8),
    /// An election, or the appointment of a deputy.
    BeginAppointment(u8),
    BeginMove(u8),
    Land(u8),
}

impl ReadLeases {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    fn deliver(&self, state: &mut State) -> Option<()> {
        match state.message.take()? {
            Message::Request(grantor, ticks) => {
                let other = &mut state.others[grantor.0 as usize];
                let is_barred = other.map.generation < other.bar;
                if other.map.grantor == grantor
                    && !(is_barred && self.holds(Safeguard::NoRenewalMeanwhile))
                {
                    let short = u8::from(!self.holds(Safeguard::FullExpiry));
                    other.promise = Some((grantor, LEASE_TICKS - short));
                    let names = self.holds(Safeguard::RenewalNamesGeneration);
                    let generation = if names { other.bar.min(other.map.generation) } else { 0 };
                    state.message = Some(Message::Renewal(Renewal { grantor, generation, ticks }));
                }
            }
            Message::Renewal(renewal) if self.holds(Safeguard::CountFromRequest) => {
                state.lease = Some(renewal);
            }
            Message::Renewal(renewal) => {
                state.lease = Some(Renewal { ticks: LEASE_TICKS, ..renewal });
            }
        }
        Some(())
    }

    fn begin(&self, state: &mut State, node: u8, is_move: bool) -> Option<()> {
        let other = &mut state.others[node as usize];
        let Map { generation, grantor, moved: None } = other.map else { return None };
        if other.writing.is_some() || generation == GENERATIONS {
            return None;
        }
        let mut next = Map { generation: generation + 1, ..other.map };
        if is_move {
            let has_expired = grantor.0 == node
                && match other.promise.filter(|promise| promise.0 == grantor) {
                    Some((_, ticks)) => ticks == 0,
                    None => !self.holds(Safeguard::HeardUnderAppointment),
                };
            other.bar = if has_expired { next.generation } else { other.bar };
            let is_settled = state.older_ticks == 0 || !self.holds(Safeguard::OlderWaitsOver);
            next.moved = Some(has_expired && is_settled);
        } else {
            next.grantor = (node, next.generation);
        }
        other.writing = Some(next);
        Some(())
    }

    /// A map that is read after a request's arrival is the bucket's, so only this way can be wrong.
    fn owner_answers_at_once(&self, state: &State) -> bool {
        let map = state.owners_map;
        let is_leased = state.lease.is_some_and(|lease| {
            lease.ticks > 0
                && lease.generation <= map.generation
                && (lease.grantor == map.grantor || !self.holds(Safeguard::SameGrantor))
        });
        map.moved.is_none()
            && state.fresh_ticks > 0
            && (is_leased || !self.holds(Safeguard::LeaseCheck))
    }
}

const ALONE: &str = "no other node answers once the new owner goes ahead";

impl Model for ReadLeases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let map = Map { generation: 0, grantor: (0, 0), moved: None };
        vec![State {
            bucket: map,
            owners_map: map,
            fresh_ticks: FRESH_TICKS,
            lease: None,
            message: None,
            others: [Other { map, promise: None, bar: 0, writing: None }; 2],
            older_ticks: FRESH_TICKS,
            wait_ticks: 0,
        }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Tick, OwnerPolls, Ask, Deliver, Decline]);
        for node in 0..2 {
            steps.extend([Poll, BeginAppointment, BeginMove, Land].map(|step| step(node)));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Tick => {
                let own = [&mut state.fresh_ticks, &mut state.older_ticks, &mut state.wait_ticks];
                let promises = state.others.iter_mut().filter_map(|other| other.promise.as_mut());
                let message = state.message.as_mut().map(|message| match message {
                    Message::Request(_, ticks) | Message::Renewal(Renewal { ticks, .. }) => ticks,
                });
                let lease = state.lease.as_mut().map(|lease| &mut lease.ticks);
                let timers = own.into_iter().chain(message);
                for ticks in timers.chain(lease).chain(promises.map(|promise| &mut promise.1)) {
                    *ticks = ticks.saturating_sub(1);
                }
            }
            Step::OwnerPolls => (state.owners_map, state.fresh_ticks) = (state.bucket, FRESH_TICKS),
            Step::Ask => {
                state.message = Some(Message::Request(state.owners_map.grantor, LEASE_TICKS));
            }
            Step::Deliver => self.deliver(&mut state)?,
            Step::Decline => {
                let Message::Request(grantor, _) = state.message.take()? else { return None };
                let other = &mut state.others[grantor.0 as usize];
                let ticks = other.promise.map_or(0, |promise| promise.1);
                other.promise = Some((grantor, ticks))
                    .filter(|_| other.map.grantor == grantor)
                    .or(other.promise);
            }
            Step::Poll(node) => state.others[node as usize].map = state.bucket,
            Step::BeginAppointment(node) => self.begin(&mut state, node, false)?,
            Step::BeginMove(node) => self.begin(&mut state, node, true)?,
            Step::Land(node) => {
                let next = state.others[node as usize].writing.take()?;
                if next.generation == state.bucket.generation + 1 {
                    state.bucket = next;
                    state.wait_ticks = if next.moved == Some(false) { FRESH_TICKS } else { 0 };
                }
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ALONE, |model: &Self, state: &State| {
                let goes_ahead = state.bucket.moved.is_some() && state.wait_ticks == 0;
                !goes_ahead || state.older_ticks == 0 && !model.owner_answers_at_once(state)
            }),
            Property::sometimes("the wait is skipped on a fresh old map", |_, state: &State| {
                state.bucket.moved == Some(true)
                    && state.owners_map.moved.is_none()
                    && state.fresh_ticks == FRESH_TICKS
            }),
            Property::sometimes("a second grantor skips it", |_, state: &State| {
                state.bucket.moved == Some(true) && state.bucket.grantor.0 == 1
            }),
            Property::sometimes("a replaced owner answers", |model: &Self, state: &State| {
                state.bucket.moved.is_some() && model.owner_answers_at_once(state)
            }),
        ]
    }
}

#[test]
fn a_successor_that_skips_the_wait_is_alone() {
    prove("read leases", ReadLeases { removed: None });
}

#[test]
fn each_safeguard_of_read_leases_is_needed() {
    use Safeguard::*;
    for safeguard in [
        LeaseCheck,
        CountFromRequest,
        FullExpiry,
        NoRenewalMeanwhile,
        RenewalNamesGeneration,
        SameGrantor,
        HeardUnderAppointment,
        OlderWaitsOver,
    ] {
        refute(safeguard, ReadLeases { removed: Some(safeguard) }, ALONE);
    }
}
