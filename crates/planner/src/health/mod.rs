//! Finds the members that are alive, and whose machines cannot do their work.
//!
//! Each [`Check`] measures the machine, in a way that its databases' load cannot fail. A member that
//! fails one for long enough, while its peers pass, is an *outlier*, and is given nothing. Most slowness is
//! a *spell*, which swaps and relief bridge with no loading. Any other outlier is *barred* from holding databases.
//! Up to a third of the members are then *cordoned*, and so lose what they hold without a handoff, and beyond
//! that all that cannot serve at all. `journal/spells-move-nothing.md` has the reasons.

mod evidence;

use std::{collections::BTreeMap, time::Duration};

use treering_map::{
    Cordon, Map, MemberId,
    health::Probe,
    timers::{FRESH_FOR, MOST_STRETCH, WRITE_DEADLINE},
};

/// A member's longest delay counts against its being a control for one to two of these. So the last
/// to recover from an outage is not compared with the first.
const MEMORY: Duration = Duration::from_secs(8);
/// An outlier that has waited for a place is cordoned only if it has been late this recently.
const STILL_LATE_FOR: Duration = Duration::from_secs(3);
/// Slowness that lasts longer is no spell. At full size, three in four spells of steal were over within 20 s.
const LONGEST_SPELL: Duration = Duration::from_secs(60);
/// A member whose store is slow is barred sooner, since the owners that it follows cannot swap with it.
const LONGEST_STORE_SPELL: Duration = Duration::from_secs(12);
/// An owner whose store is slow is barred if it has not swapped by then.
const SWAPPED_WITHIN: Duration = Duration::from_millis(1500);
/// The probation of a member that was barred this recently doubles, up to so many times.
const RELAPSE_WITHIN: Duration = Duration::from_secs(600);
const MOST_DOUBLINGS: u32 = 4;
/// At most one member in this many is cordoned while it can still serve. That is one zone of three.
const CORDON_ONE_IN: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Check {
    /// For how much of a heartbeat's time its process was stopped.
    Running,
    /// How much of that time its hypervisor takes.
    Steal,
    Pings,
    /// Its reads of the map, which show a lost link to the store even if most members have lost theirs.
    Polls,
    Probe(Probe),
}

struct Rule {
    /// A shorter delay is never late.
    harmless: Duration,
    /// How much late time makes an outlier.
    tolerated: Duration,
    /// For how long an outlier must then be on time.
    probation: Duration,
    cordon: Cordon,
}

impl Check {
    fn rule(self) -> Rule {
        let (harmless, tolerated, probation, cordon) = match self {
            // A third of the time. One stop, however long, counts for less than is tolerated.
            Self::Running => (85, 1100, 20_000, Cordon::Slow),
            // Touching fresh memory brings bursts of it, as when a joiner loads.
            Self::Steal => (85, 10_000, 20_000, Cordon::Slow),
            // With a tick, a longer PUT makes some writes late.
            Self::Probe(Probe::Latency) => (250, 500, 20_000, Cordon::Slow),
            Self::Pings => (400, 1900, 3000, Cordon::Unreachable),
            Self::Polls => (3500, 1500, 20_000, Cordon::Store),
            Self::Probe(Probe::Write) => (610, 1800, 20_000, Cordon::Store),
            Self::Probe(Probe::Listing) => (2400, 6000, 20_000, Cordon::Store),
        };
        let [harmless, tolerated, probation] =
            [harmless, tolerated, probation].map(Duration::from_millis);
        Rule { harmless, tolerated, probation, cordon }
    }
}

/// One measurement of one member.
#[derive(Clone, Copy)]
struct Reading {
    member: MemberId,
    delay: Duration,
    /// The time that it stands for.
    span: Duration,
}

/// One member's record at one check.
#[derive(Clone, Copy, Default)]
struct Record {
    /// A cumulative sum, to which late readings add and from which others take.
    late_for: Duration,
    /// The longest delays of this period of [`MEMORY`] and of the one before, and when they were noted.
    longest: [Duration; 2],
    noted_at: Duration,
    /// When it was last measured for its own sake. Serving as a control must not put a member's next probe off.
    read_at: Duration,
    /// Its present probe is only for comparison with a suspect's.
    is_control: bool,
    /// The last probe failed, or was not answered in time.
    has_failed: bool,
}

impl Record {
    fn longest(mut self, now: Duration) -> Duration {
        self.note(Duration::ZERO, now);
        self.longest[0].max(self.longest[1])
    }

    fn note(&mut self, delay: Duration, now: Duration) {
        let period = |time: Duration| time.as_secs() / MEMORY.as_secs();
        let [current, previous] = self.longest;
        self.longest = match period(now) - period(std::mem::replace(&mut self.noted_at, now)) {
            0 => [current.max(delay), previous],
            1 => [delay, current],
            _ => [delay, Duration::ZERO],
        };
    }
}

struct Outlier {
    check: Check,
    since: Duration,
    /// A cordon lasts for a probation from then.
    late_at: Duration,
    /// It is given nothing for as long after it was only slow, or failed a probe that its peers failed too.
    failed_at: Duration,
    doublings: u32,
    is_barred: bool,
    is_cordoned: bool,
}

impl Outlier {
    fn new(check: Check, doublings: u32, now: Duration) -> Self {
        let is_barred = check.rule().cordon != Cordon::Slow;
        Self {
            check,
            since: now,
            late_at: now,
            failed_at: now,
            doublings,
            is_barred,
            is_cordoned: false,
        }
    }

    fn probation(&self) -> Duration {
        self.check.rule().probation * (1 << self.doublings)
    }

    /// Whether it has yet to pass the check that it failed. A member whose links work can serve
    /// requests, so a relapse only keeps databases from it for longer.
    fn needs_cordon(&self, now: Duration) -> bool {
        let rule = self.check.rule();
        let length = if rule.cordon == Cordon::Slow { self.probation() } else { rule.probation };
        now < self.late_at + length
    }
}

#[derive(Default)]
pub(crate) struct Health {
    records: BTreeMap<(MemberId, Check), Record>,
    outliers: BTreeMap<MemberId, Outlier>,
    /// When each former outlier's probation ended, and how often that had doubled.
    recovered: BTreeMap<MemberId, (Duration, u32)>,
    /// When heartbeats were last compared.
    judged_at: Duration,
}

impl Health {
    /// Takes over an earlier coordinator's verdict, if it had one. The probation starts over.
    pub fn adopt(&mut self, id: MemberId, cordon: Option<Cordon>, now: Duration) {
        let check = match cordon {
            Some(Cordon::Unreachable) => Check::Pings,
            Some(Cordon::Store) => Check::Probe(Probe::Write),
            Some(Cordon::Slow) => Check::Probe(Probe::Latency),
            None => return,
        };
        self.outliers.insert(
            id,
            Outlier { is_barred: true, is_cordoned: true, ..Outlier::new(check, 0, now) },
        );
    }

    pub fn is_outlier(&self, id: MemberId) -> bool {
        self.outliers.contains_key(&id)
    }

    /// Whether it is an outlier for stops or steal, which its heartbeats show even while it owns nothing.
    pub fn lacks_time(&self, id: MemberId) -> bool {
        let check = self.outliers.get(&id).map(|outlier| outlier.check);
        matches!(check, Some(Check::Running | Check::Steal))
    }

    pub fn is_barred(&self, id: MemberId) -> bool {
        self.outliers.get(&id).is_some_and(|outlier| outlier.is_barred)
    }

    /// Whether it is an outlier that is still failing its check.
    pub fn is_late(&self, id: MemberId, now: Duration) -> bool {
        self.outliers.get(&id).is_some_and(|outlier| now < outlier.late_at + STILL_LATE_FOR)
    }

    pub fn cordon(&self, id: MemberId) -> Option<Cordon> {
        let cordoned = self.outliers.get(&id).filter(|outlier| outlier.is_cordoned);
        cordoned.map(|outlier| outlier.check.rule().cordon)
    }

    fn record(&self, id: MemberId, check: Check) -> Record {
        self.records.get(&(id, check)).copied().unwrap_or_default()
    }

    fn note(&mut self, id: MemberId, check: Check, delay: Duration, now: Duration) {
        self.records.entry((id, check)).or_default().note(delay, now);
    }

    /// The delay that the peers make usual, for readings that were taken together. So if all are slow, none is late.
    ///
    /// One member that works shows that a link can. But a machine that is only slow is compared with the
    /// median, since a failover would else move work to another as slow.
    fn usual(&self, check: Check, readings: &[Reading], now: Duration) -> Duration {
        let longest = |record: &Record| record.longest(now);
        let read = readings.iter().map(|reading| longest(&self.record(reading.member, check)));
        let usual = match check {
            Check::Running | Check::Steal => median(read.collect()),
            // Heartbeats add the members' ordinary PUTs to these records.
            Check::Probe(Probe::Latency) => {
                let all = self.records.iter().filter(|((_, recorded), _)| *recorded == check);
                let known = all.map(|(_, record)| longest(record)).filter(|delay| !delay.is_zero());
                let known = Vec::from_iter(known);
                let are_enough = known.len() > 1;
                median(known).filter(|_| are_enough).map(|median| median * 5 / 4)
            }
            // If every member's map has lately been stale, the best may merely be lucky. A member is then
            // late only once it has waited for longer than any write would.
            Check::Polls if read.clone().all(|age| age > FRESH_FOR) => {
                read.min().map(|best| WRITE_DEADLINE.mul_f32(MOST_STRETCH).max(best * 2))
            }
            _ => read.min().filter(|_| readings.len() > 1).map(|best| best * 2),
        };
        usual.unwrap_or_default()
    }

    /// Compares readings that were taken together.
    fn compare(&mut self, check: Check, readings: &[Reading], now: Duration) {
        let rule = check.rule();
        readings.iter().for_each(|reading| self.note(reading.member, check, reading.delay, now));
        let usual = self.usual(check, readings, now);
        let limit = rule.harmless.max(usual);
        let has_control = readings.len() > 1;
        let adds_up = matches!(check, Check::Running | Check::Steal);
        for &Reading { member, delay, span } in readings {
            let record = self.records.entry((member, check)).or_default();
            tracing::trace!(?check, %member, ?delay, ?limit, late_for = ?record.late_for);
            // Nothing of its own has been late, and a probe's delay can be the luck of one request.
            if record.is_control {
                continue;
            }
            record.read_at = now;
            record.has_failed = matches!(check, Check::Probe(probe) if delay >= probe.timeout());
            if record.has_failed && rule.cordon != Cordon::Slow {
                self.outliers.entry(member).and_modify(|outlier| outlier.failed_at = now);
            }
            // A doubtful probe leaves the case open, so that the next follows at once.
            if check == Check::Probe(Probe::Latency)
                && (doubtful_from(limit)..=limit).contains(&delay)
            {
                record.late_for = record.late_for.max(Duration::from_millis(1));
                continue;
            }
            if delay <= limit {
                // A lack of CPU comes and goes, and adds up. Other lateness must be unbroken.
                let forgiven = if adds_up { span / 4 } else { Duration::MAX };
                record.late_for = record.late_for.saturating_sub(forgiven);
                continue;
            }
            // Where all keep stopping, some stop a little more by chance.
            let unusual = if adds_up { 1.0 - usual.div_duration_f64(delay) } else { 1.0 };
            record.late_for = rule.tolerated.min(record.late_for + span.mul_f64(unusual));
            if !has_control {
                continue;
            }
            let is_proven = record.late_for == rule.tolerated;
            if let Some(outlier) = self.outliers.get_mut(&member) {
                let is_only_slow = outlier.check.rule().cordon == Cordon::Slow;
                if is_only_slow || rule.cordon != Cordon::Slow {
                    outlier.late_at = now;
                } else {
                    outlier.failed_at = now;
                }
                let could_store = is_only_slow || outlier.check == Check::Probe(Probe::Listing);
                if could_store && is_proven && rule.cordon != Cordon::Slow {
                    outlier.check = check;
                    outlier.is_barred = true;
                }
            } else if is_proven {
                tracing::info!(%member, ?check, ?delay, ?limit, "a member is slow");
                let before = self.recovered.remove(&member);
                let doublings = before.map_or(0, |(_, times)| MOST_DOUBLINGS.min(times + 1));
                self.outliers.insert(member, Outlier::new(check, doublings, now));
            }
        }
    }

    /// Bars the outliers whose slowness has lasted, and those whose slow store no swap has dealt with.
    fn end_spells(&mut self, is_serving: impl Fn(MemberId) -> bool) {
        for (&id, outlier) in &mut self.outliers {
            let longest = match outlier.check {
                Check::Probe(Probe::Latency) if is_serving(id) => SWAPPED_WITHIN,
                Check::Probe(Probe::Latency) => LONGEST_STORE_SPELL,
                _ => LONGEST_SPELL,
            };
            outlier.is_barred |= outlier.late_at >= outlier.since + longest;
        }
    }

    /// Ends probations, and cordons outliers in the order in which they were found.
    /// One that can serve waits while it is `needed` for a database. Returns those that it cordoned.
    fn sentence(&mut self, map: &Map, needed: &[MemberId], now: Duration) -> Vec<MemberId> {
        let has_writer = map.members.iter().any(|(&id, member)| {
            member.roles.writer && !member.leaving && !self.outliers.contains_key(&id)
        });
        self.recovered.retain(|_, (at, _)| now < *at + RELAPSE_WITHIN);
        self.outliers.retain(|&id, outlier| {
            let is_well = now >= outlier.late_at.max(outlier.failed_at) + outlier.probation();
            outlier.is_cordoned &= outlier.needs_cordon(now);
            if is_well {
                tracing::info!(address = map.address(id), "a slow member is well again");
                self.recovered.extend(outlier.is_barred.then_some((id, (now, outlier.doublings))));
            }
            // A slow writer is better than none.
            let is_writer = map.members.get(&id).is_some_and(|member| member.roles.writer);
            !is_well && (has_writer || !is_writer || outlier.check == Check::Pings)
        });

        let cordoned = self.outliers.values().filter(|outlier| outlier.is_cordoned).count();
        let mut room = (map.members.len() / CORDON_ONE_IN).max(1).saturating_sub(cordoned);
        let is_waiting = |outlier: &Outlier| {
            outlier.is_barred && !outlier.is_cordoned && now < outlier.late_at + STILL_LATE_FOR
        };
        let mut waiting =
            Vec::from_iter(self.outliers.iter_mut().filter(|(_, outlier)| is_waiting(outlier)));
        waiting.sort_by_key(|(_, outlier)| outlier.since);
        let mut newly = Vec::new();
        for (&id, outlier) in waiting {
            // Cordoning one that cannot be called, or cannot reach the store, takes no capacity away.
            let probe = self.records.get(&(id, Check::Probe(Probe::Write)));
            let can_serve = match outlier.check {
                Check::Pings | Check::Polls => false,
                Check::Probe(Probe::Write) => probe.is_none_or(|probe| !probe.has_failed),
                _ => true,
            };
            if can_serve && (room == 0 || needed.contains(&id)) {
                continue;
            }
            tracing::warn!(address = map.address(id), late = ?outlier.check, "cordoning a member");
            outlier.is_cordoned = true;
            room = room.saturating_sub(1);
            newly.push(id);
        }
        newly
    }
}

/// A PUT that takes this long is not yet late by `limit`, but is slower than the peers' have lately been.
fn doubtful_from(limit: Duration) -> Duration {
    limit * 4 / 5
}

/// Of an even number, the lower one: of two members, the quicker is the control.
fn median(mut delays: Vec<Duration>) -> Option<Duration> {
    let middle = delays.len().checked_sub(1)? / 2;
    Some(*delays.select_nth_unstable(middle).1)
}
