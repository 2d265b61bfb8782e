//! The one test that finds a member which is alive and cannot do its work.
//!
//! Work is *late* if it takes twice as long as its peers' has lately taken, and long enough to
//! matter. A member whose work has been late for long enough is an *outlier*, and is given nothing.
//! Up to a third of the members are also *cordoned*, and so lose what they hold, and beyond that all
//! that cannot serve at all. If all are slow, none is late, and nothing moves.
//!
//! Load makes writes late too, and moves with the databases. So late writes only accuse a member: it
//! must also fail a small probe of the store, or be getting less CPU than it did.

mod evidence;
mod strain;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use strain::{Strain, UsualShare};
use treering_core::DatabaseId;
use treering_map::{Cordon, Map, MemberId, health::Probe, heartbeat::Heartbeat};

/// A member's longest delay counts against its being a control for one to two of these. So the last
/// to recover from an outage is not compared with the first.
const MEMORY: Duration = Duration::from_secs(8);
/// A writer is a control only if it has answered this recently.
const MEANWHILE: Duration = Duration::from_millis(600);
/// With a tick, a PUT that takes longer makes some writes late.
const FIT_WITHIN: Duration = Duration::from_millis(250);
/// An outlier that has waited for a place is cordoned only if it has been late this recently.
const STILL_LATE_FOR: Duration = Duration::from_secs(3);
/// The whole cluster is in trouble if the median member's work has lately taken this long.
const OVERLOADED_FROM: Duration = Duration::from_millis(750);
/// The probation of a member that was an outlier this recently doubles, up to so many times.
const RELAPSE_WITHIN: Duration = Duration::from_secs(600);
const MOST_DOUBLINGS: u32 = 4;
/// At most one member in this many is cordoned while it can still serve. That is one zone of three.
const CORDON_ONE_IN: usize = 3;
/// And one in this many for steal alone, since the others take on its work.
const STOLEN_ONE_IN: usize = 8;

/// A kind of work by which members are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    /// Gateways' messages.
    Writes,
    /// Its own heartbeats, which are late if the process does not run.
    Running,
    /// How much of each second its hypervisor gives to others.
    Steal,
    Pings,
    /// Its reads of the map, which show a lost link to the store even if most members have lost theirs.
    Polls,
    Probe(Probe),
}

struct Rule {
    /// A shorter delay is never late. With a tick, 400 ms is already past the target for a write.
    harmless: Duration,
    /// How much late time makes an outlier.
    tolerated: Duration,
    /// For how long an outlier must then be on time.
    probation: Duration,
    /// Load can cause such delays. So the control is the median member, and lateness that comes and
    /// goes adds up. Otherwise it is the best member, and lateness must be unbroken.
    varies_with_load: bool,
    cordon: Cordon,
}

impl Work {
    fn rule(self) -> Rule {
        let (harmless, tolerated, probation, varies_with_load, cordon) = match self {
            Self::Writes => (400, 600, 20_000, true, Cordon::Slow),
            Self::Running => (400, 1100, 20_000, true, Cordon::Slow),
            // Loading databases brings bursts of it. An idle machine has none, so cannot show that it is well.
            Self::Steal => (330, 20_000, 120_000, true, Cordon::Slow),
            Self::Pings => (400, 1900, 3000, false, Cordon::Unreachable),
            Self::Polls => (3500, 1500, 20_000, false, Cordon::Store),
            Self::Probe(Probe::Write) => (610, 1800, 20_000, false, Cordon::Store),
            Self::Probe(Probe::Listing) => (2400, 6000, 20_000, false, Cordon::Store),
        };
        let [harmless, tolerated, probation] =
            [harmless, tolerated, probation].map(Duration::from_millis);
        Rule { harmless, tolerated, probation, varies_with_load, cordon }
    }
}

/// One measurement of one member.
#[derive(Clone, Copy)]
struct Reading {
    member: MemberId,
    delay: Duration,
    /// The same with what is put down to its load. Others are compared with this.
    whole: Duration,
    /// The shorter of this delay and the one before, as the same gateways saw them. One late slot
    /// shows in two rounds, but to each gateway once.
    twice: Duration,
    /// The time that it stands for.
    span: Duration,
    /// The delay may be due to the member's databases, and would then move with them.
    is_excused: bool,
    /// Nothing else shows that the member's machine is at fault.
    needs_probe: bool,
}

impl Reading {
    fn new(member: MemberId, delay: Duration, span: Duration) -> Self {
        Self {
            member,
            delay,
            whole: delay,
            twice: Duration::ZERO,
            span,
            is_excused: false,
            needs_probe: false,
        }
    }
}

/// One member's record at one kind of work.
#[derive(Clone, Copy, Default)]
struct Record {
    /// A cumulative sum, to which late readings add and from which others take.
    late_for: Duration,
    /// The longest delays of this period of [`MEMORY`] and of the one before.
    longest: [Duration; 2],
    read_at: Duration,
    /// When the last reading was taken, if it was late.
    late_at: Option<Duration>,
    was_nearly_late: bool,
    /// The last probe took long enough to make writes late.
    was_unfit: bool,
    /// The last probe failed, or was not answered in time.
    has_failed: bool,
}

impl Record {
    fn longest(mut self, now: Duration) -> Duration {
        self.note(Duration::ZERO, now)
    }

    /// Returns the longest recent delay.
    fn note(&mut self, delay: Duration, now: Duration) -> Duration {
        let period = |time: Duration| time.as_secs() / MEMORY.as_secs();
        let [current, previous] = self.longest;
        self.longest = match period(now) - period(std::mem::replace(&mut self.read_at, now)) {
            0 => [current.max(delay), previous],
            1 => [delay, current],
            _ => [delay, Duration::ZERO],
        };
        self.longest[0].max(self.longest[1])
    }
}

struct Outlier {
    work: Work,
    since: Duration,
    /// A cordon lasts for a probation from then.
    late_at: Duration,
    /// It is given nothing for as long after a probe has shown that it would make writes late.
    unfit_at: Duration,
    doublings: u32,
    is_cordoned: bool,
}

impl Outlier {
    fn new(work: Work, doublings: u32, now: Duration) -> Self {
        Self { work, since: now, late_at: now, unfit_at: now, doublings, is_cordoned: false }
    }

    fn probation(&self) -> Duration {
        self.work.rule().probation * (1 << self.doublings)
    }

    /// Whether it has yet to pass the test that it failed. A member whose links work can serve
    /// requests, so a relapse only keeps databases from it for longer.
    fn needs_cordon(&self, now: Duration) -> bool {
        let rule = self.work.rule();
        let length = if rule.cordon == Cordon::Slow { self.probation() } else { rule.probation };
        self.work == Work::Writes || now < self.late_at + length
    }
}

#[derive(Default)]
pub(crate) struct Health {
    records: BTreeMap<(MemberId, Work), Record>,
    outliers: BTreeMap<MemberId, Outlier>,
    usual_shares: BTreeMap<MemberId, UsualShare>,
    /// Their delays are no sign that the cluster is overloaded.
    crowded_out: BTreeSet<MemberId>,
    /// When each former outlier's probation ended, and how often that had doubled.
    recovered: BTreeMap<MemberId, (Duration, u32)>,
    /// When heartbeats were last compared.
    judged_at: Duration,
    overloaded_until: Duration,
    /// When each member was last seen opening a database, handing one over, or throttled.
    unsettled_at: BTreeMap<MemberId, Duration>,
    /// When each member was last seen waiting long for the store.
    waiting_at: BTreeMap<MemberId, Duration>,
    /// The databases that were taken from a member for its late writes, with that member and
    /// when their owner was last late.
    taken: BTreeMap<DatabaseId, (MemberId, Duration)>,
}

impl Health {
    /// Takes over an earlier coordinator's verdict, if it had one. The probation starts over.
    pub fn adopt(&mut self, id: MemberId, cordon: Option<Cordon>, now: Duration) {
        let work = match cordon {
            Some(Cordon::Unreachable) => Work::Pings,
            Some(Cordon::Store) => Work::Probe(Probe::Write),
            Some(Cordon::Slow) => Work::Writes,
            None => return,
        };
        self.outliers.insert(id, Outlier { is_cordoned: true, ..Outlier::new(work, 0, now) });
    }

    /// Whether most owners' writes have lately been very late, whatever their CPU says.
    pub fn is_overloaded(&self) -> bool {
        self.judged_at < self.overloaded_until
    }

    pub fn is_outlier(&self, id: MemberId) -> bool {
        self.outliers.contains_key(&id)
    }

    pub fn cordon(&self, id: MemberId) -> Option<Cordon> {
        self.outliers
            .get(&id)
            .filter(|outlier| outlier.is_cordoned)
            .map(|outlier| outlier.work.rule().cordon)
    }

    fn record(&self, id: MemberId, work: Work) -> Record {
        self.records.get(&(id, work)).copied().unwrap_or_default()
    }

    fn awaits_probe(&self, id: MemberId, now: Duration) -> bool {
        let writes = self.record(id, Work::Writes);
        writes.was_nearly_late
            && !writes.late_for.is_zero()
            && !self.is_outlier(id)
            && now < writes.read_at + MEANWHILE
            && self.record(id, Work::Probe(Probe::Write)).read_at < writes.read_at
    }

    /// Called once a round for each member.
    fn strain(&mut self, last: &Heartbeat, median: f32, now: Duration) -> Strain {
        let Heartbeat { from, busy, .. } = *last;
        let record = self.record(from, Work::Writes);
        self.waiting_at.extend(evidence::has_store_trouble(last).then_some((from, now)));
        let usual = self.usual_shares.entry(from).or_default();
        if record.longest(now) <= Work::Writes.rule().harmless {
            usual.note_on_time(busy);
        }
        match usual.strain(busy, median) {
            // One that waits for the store uses little CPU too.
            Strain::Starved if self.waiting_at.contains_key(&from) => Strain::Usual,
            strain => strain,
        }
    }

    /// Compares readings that were taken together.
    fn compare(&mut self, work: Work, readings: &[Reading], now: Duration) {
        let rule = work.rule();
        for reading in readings {
            self.records.entry((reading.member, work)).or_default().note(reading.whole, now);
        }
        // Not every writer replies in every round.
        let since =
            now.saturating_sub(if work == Work::Writes { MEANWHILE } else { Duration::ZERO });
        let peers = self.records.iter().filter(|&(&(_, recorded_work), record)| {
            recorded_work == work && record.read_at >= since
        });
        let mut far_behind = 0;
        let mut stalls = Vec::new();
        let mut longest = Vec::from_iter(peers.map(|(&(id, _), record)| {
            // A member that has lately stopped is no control, though no work may have met that.
            let stall = (!matches!(work, Work::Pings | Work::Steal))
                .then(|| self.record(id, Work::Running).longest(now));
            stalls.extend(stall.filter(|_| work == Work::Writes));
            let longest = record.longest(now).max(stall.unwrap_or_default());
            far_behind += usize::from(longest > OVERLOADED_FROM && !self.crowded_out.contains(&id));
            longest
        }));
        if longest.len() < 2 {
            return;
        }
        let control =
            if rule.varies_with_load { median(&mut longest) } else { longest.into_iter().min() };
        let control = control.unwrap_or_default();
        // Where most members keep stopping, a write can meet stops of both its gateway and its writer.
        let limit = rule.harmless.max((control + median(&mut stalls).unwrap_or_default()) * 2);
        if work == Work::Writes && control > OVERLOADED_FROM {
            self.overloaded_until = now + MEMORY;
        }
        // Queues then differ by chance, and a failover would only add work.
        let is_futile = rule.varies_with_load && control > OVERLOADED_FROM
            || work == Work::Writes && far_behind > 1;
        for &Reading { member, delay, whole, twice, span, is_excused, needs_probe } in readings {
            let probe = self.record(member, Work::Probe(Probe::Write));
            let has_room = work != Work::Steal
                || self.outliers.values().filter(|outlier| outlier.work == work).count()
                    < readings.len() / STOLEN_ONE_IN;
            let is_confirmed =
                !needs_probe || probe.was_unfit && now < probe.read_at + STILL_LATE_FOR;
            let Record { late_for, late_at, was_nearly_late, was_unfit, has_failed, .. } =
                self.records.entry((member, work)).or_default();
            // A writer that is far behind replies seldom, and has been late in between too.
            let late_before =
                std::mem::replace(late_at, (whole > limit && !is_excused).then_some(now));
            let between = late_before.map_or(Duration::ZERO, |at| (now - at).min(rule.tolerated));
            tracing::trace!(?work, %member, ?delay, ?whole, ?limit, is_excused, ?late_for);
            *was_unfit =
                work == Work::Probe(Probe::Write) && delay > FIT_WITHIN.max(control * 3 / 2);
            *has_failed = matches!(work, Work::Probe(probe) if delay >= probe.timeout());
            // That the controls have failed too does not show that an outlier is well.
            if *was_unfit || *has_failed {
                self.outliers.entry(member).and_modify(|outlier| outlier.unfit_at = now);
            }
            // Writes that are only a little late must be so more often.
            let is_nearly_late = work == Work::Writes && delay > limit * 5 / 8;
            let was_late = std::mem::replace(was_nearly_late, is_nearly_late);
            if delay <= limit && !is_nearly_late || is_excused || is_futile {
                let forgiven = if rule.varies_with_load { span / 8 } else { Duration::MAX };
                *late_for = late_for.saturating_sub(forgiven);
                continue;
            }
            // Among peers that make no write late, two late slots in a row are no chance.
            let is_telling = was_late && control <= FIT_WITHIN;
            let twice = if is_telling { twice } else { Duration::ZERO };
            let span = match work {
                _ if twice > limit * 3 / 4 => span * 2,
                _ if twice > limit * 5 / 8 => span,
                _ if delay <= limit => span / 2,
                Work::Writes => span.max(between),
                _ => span,
            };
            *late_for = rule.tolerated.min(*late_for + span);
            if let Some(outlier) = self.outliers.get_mut(&member) {
                outlier.late_at = now;
                // Late writes have many causes, and any other test tells more.
                if outlier.work == Work::Writes && *late_for == rule.tolerated {
                    outlier.work = work;
                }
            } else if *late_for == rule.tolerated && is_confirmed && has_room {
                tracing::info!(%member, ?work, ?delay, ?whole, ?limit, needs_probe, "a member is slow");
                let before = self.recovered.remove(&member);
                let doublings = before.map_or(0, |(_, times)| MOST_DOUBLINGS.min(times + 1));
                self.outliers.insert(member, Outlier::new(work, doublings, now));
            }
        }
    }

    /// Ends probations, and cordons outliers in the order in which they were found.
    /// One that is only slow waits while it is `needed` for a database. Returns those that it cordoned.
    fn sentence(&mut self, map: &Map, needed: &[MemberId], now: Duration) -> Vec<MemberId> {
        let has_writer = map.members.iter().any(|(&id, member)| {
            member.roles.writer && !member.leaving && !self.outliers.contains_key(&id)
        });
        self.recovered.retain(|_, (at, _)| now < *at + RELAPSE_WITHIN);
        self.outliers.retain(|&id, outlier| {
            let is_well = now >= outlier.late_at.max(outlier.unfit_at) + outlier.probation();
            outlier.is_cordoned &= outlier.needs_cordon(now);
            if is_well {
                tracing::info!(address = map.address(id), "a slow member is well again");
                self.recovered.insert(id, (now, outlier.doublings));
            }
            // A slow writer is better than none.
            let is_writer = map.members.get(&id).is_some_and(|member| member.roles.writer);
            !is_well && (has_writer || !is_writer || outlier.work == Work::Pings)
        });

        let cordoned = self.outliers.values().filter(|outlier| outlier.is_cordoned).count();
        let mut room = (map.members.len() / CORDON_ONE_IN).max(1).saturating_sub(cordoned);
        let is_waiting =
            |outlier: &Outlier| !outlier.is_cordoned && now < outlier.late_at + STILL_LATE_FOR;
        let mut waiting =
            Vec::from_iter(self.outliers.iter_mut().filter(|entry| is_waiting(entry.1)));
        waiting.sort_by_key(|(_, outlier)| outlier.since);
        let mut newly = Vec::new();
        for (&id, outlier) in waiting {
            // Cordoning one that cannot be called, or cannot reach the store, takes no capacity away.
            let probe = self.records.get(&(id, Work::Probe(Probe::Write)));
            let can_serve = match outlier.work {
                Work::Pings | Work::Polls => false,
                Work::Probe(Probe::Write) => probe.is_none_or(|probe| !probe.has_failed),
                _ => true,
            };
            if room == 0 && can_serve {
                continue;
            }
            if outlier.work.rule().cordon == Cordon::Slow && needed.contains(&id) {
                continue;
            }
            tracing::warn!(address = map.address(id), late = ?outlier.work, "cordoning a member");
            outlier.is_cordoned = true;
            room = room.saturating_sub(1);
            newly.push(id);
            if outlier.work == Work::Writes {
                let owned = map.awake().filter(|database| database.holding.owner() == Some(id));
                self.taken.extend(owned.map(|database| (database.id, (id, now))));
            }
        }
        newly
    }
}

/// Of an even number, the lower one: of two members, the quicker is the control.
fn median(delays: &mut [Duration]) -> Option<Duration> {
    let middle = delays.len().checked_sub(1)? / 2;
    Some(*delays.select_nth_unstable(middle).1)
}
