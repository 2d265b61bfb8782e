//! Doctored histories: each breaks one promise, and must be caught for that reason alone.

use super::Violation::{self, *};
use crate::history::*;
use crate::series::shift;

const NOW_MS: i64 = 1_800_000_000_000;
const DAY_MS: i64 = 86_400_000;
const A: Record = Record { stream: 1, time_ms: NOW_MS, id: 1 };
const B: Record = Record { stream: 2, time_ms: NOW_MS, id: 2 };
/// Off the whole second, so that as a line too it counts once in any company.
const FINE_B: Record = Record { time_ms: NOW_MS + 1, ..B };
const RIVAL_OF_A: Record = Record { id: 3, ..A };

/// Each step takes half a second, and starts a second after the one before.
struct Story {
    signal: Signal,
    entries: Vec<Entry>,
}

impl Story {
    fn new(signal: Signal) -> Self {
        let settings =
            Settings { retention_ms: DAY_MS, max_future_ms: 120_000, memory_bytes: Some(1000) };
        let story = Self { signal, entries: Vec::new() }.then(Event::Settings(settings));
        // Every signal has some sound traffic, long before the times that the tests read.
        let old = Record { stream: 0, time_ms: NOW_MS - DAY_MS / 2, id: 99 };
        Signal::ALL.into_iter().fold(story, |story, other| Self {
            signal,
            ..Self { signal: other, ..story }.acked(&[old]).lists(&[])
        })
    }

    fn then(mut self, event: Event) -> Self {
        let start_us = NOW_MS * 1000 + self.entries.len() as i64 * 1_000_000;
        let node = (!matches!(event, Event::Trial(_))).then_some(0);
        self.entries.push(Entry { start_us, end_us: start_us + 500_000, node, event });
        self
    }

    /// Makes the last step begin before the one before it ended.
    fn concurrently(mut self) -> Self {
        self.entries.last_mut().unwrap().start_us -= 900_000;
        self
    }

    fn write(self, records: &[Record], reply: Result<(u64, String), Failure>) -> Self {
        let signal = self.signal;
        self.then(Event::Write { signal, records: records.to_vec(), reply })
    }

    fn refused(self, records: &[Record], count: u64) -> Self {
        self.write(records, Ok((count, String::new())))
    }

    fn acked(self, records: &[Record]) -> Self {
        self.refused(records, 0)
    }

    fn unanswered(self, records: &[Record]) -> Self {
        self.write(records, Err(Failure::NoReply(String::new())))
    }

    fn selection(&self) -> Selection {
        let after_ms = NOW_MS - 1000;
        let until_ms = NOW_MS + 2 * DAY_MS;
        Selection { signal: self.signal, scope: Scope::All, after_ms, until_ms, id: None }
    }

    fn answers(self, answer: Answer) -> Self {
        let selection = self.selection();
        self.then(Event::Read { selection, query: String::new(), reply: Ok(answer) })
    }

    /// A tail that has been open since the story began.
    fn tailed(self, looks: &[&[Record]]) -> Self {
        let selection = self.selection();
        let looks = looks.iter().map(|look| look.to_vec()).collect();
        let mut story = self.then(Event::Tail { selection, looks });
        story.entries.last_mut().unwrap().start_us = NOW_MS * 1000;
        story
    }

    /// A crowd of two: series 1 lasts, and series 2 is of cohort 7. Each is in the part of its number.
    fn scraped(self, time_ms: i64, reply: Result<(u64, String), Failure>) -> Self {
        self.then(Event::Scrape { time_ms, cohort: 7, size: 2, reply })
    }

    fn census(self, question: Question, totals: &[(u64, u32, u64)]) -> Self {
        let census = Census { after_ms: NOW_MS - 1, until_ms: NOW_MS + 1, totals: totals.to_vec() };
        self.then(Event::Censuses { question, reply: Ok(vec![census]) })
    }

    fn lists(self, records: &[Record]) -> Self {
        self.answers(Answer::Listing(records.to_vec()))
    }

    fn copy_gives(self, reply: Result<&[Record], Failure>) -> Self {
        let selection = self.selection();
        let reply = reply.map(|records| Answer::Listing(records.to_vec()));
        self.then(Event::ColdRead { selection, query: String::new(), reply })
    }

    fn counts(self, counts: &[(u32, u64)]) -> Self {
        self.answers(Answer::Counts(counts.to_vec()))
    }

    /// A map of epochs given by their start, in seconds from now, and their one database's first key.
    fn shows(self, generation: u64, horizon_seconds: i64, epochs: &[(i64, u64)]) -> Self {
        let nanos = |seconds: i64| (NOW_MS + seconds * 1000) * 1_000_000;
        let epoch = |(id, &(start, first_key)): (usize, &(i64, u64))| Epoch {
            id: id as u64,
            start: Some(nanos(start)),
            databases: vec![Database {
                id: format!("{id}-0"),
                first_key,
                owner: None,
                token: Some(generation),
            }],
        };
        let epochs = epochs.iter().enumerate().map(epoch).collect();
        self.then(Event::Status(Status {
            generation,
            horizon: nanos(horizon_seconds),
            floor: nanos(-DAY_MS / 1000),
            epochs,
            ..Status::default()
        }))
    }

    #[track_caller]
    fn breaks(self, expected: &[Violation]) {
        let report = super::check(&self.entries).unwrap();
        assert_eq!(
            report.violations.keys().copied().collect::<Vec<_>>(),
            expected,
            "{:?}\n{report}",
            self.signal
        );
    }
}

#[test]
fn retries_and_writes_in_doubt_may_end_either_way() {
    for signal in Signal::ALL {
        let story = || Story::new(signal).acked(&[A]).unanswered(&[A, B]);
        story()
            .lists(&[A])
            .counts(&[(1, 1)])
            .lists(&[A, B])
            .acked(&[B])
            .counts(&[(1, 1), (2, 1)])
            .breaks(&[]);
        story().lists(&[A]).lists(&[A]).breaks(&[]);
        Story::new(signal).acked(&[A]).lists(&[]).concurrently().lists(&[A]).breaks(&[]);
    }
}

#[test]
fn lost_stale_doubled_and_partial_listings_are_caught() {
    for signal in Signal::ALL {
        let story = || Story::new(signal).acked(&[A, B]);
        story().lists(&[A, B]).lists(&[]).breaks(&[Lost]);
        story().lists(&[]).lists(&[A, B]).breaks(&[Stale]);
        story().lists(&[A, B]).lists(&[B]).lists(&[A, B]).breaks(&[Stale]);
        story().acked(&[A, B]).lists(&[A, B, A]).breaks(&[Doubled]);
        let resent = Story::new(signal).acked(&[A, FINE_B]).acked(&[FINE_B]);
        resent.lists(&[A, FINE_B, FINE_B]).breaks(&[Doubled]);
    }
}

#[test]
fn an_unacknowledged_record_must_stay_once_seen() {
    let story = || Story::new(Signal::Traces).unanswered(&[A]);
    story().lists(&[A]).lists(&[]).breaks(&[Flickered]);
    story().lists(&[A]).counts(&[]).breaks(&[WrongTotal]);
    story().counts(&[(1, 1)]).lists(&[]).breaks(&[WrongTotal]);
}

#[test]
fn counts_and_sums_are_as_exact_as_listings() {
    for signal in Signal::ALL {
        let story = || Story::new(signal).acked(&[A, FINE_B]).acked(&[FINE_B]);
        story().counts(&[(1, 1), (2, 2)]).breaks(&[WrongTotal]);
        story().counts(&[(1, 1)]).breaks(&[WrongTotal]);
        story().answers(Answer::Sums(vec![(1, 1), (2, 2)])).breaks(&[]);
        story().answers(Answer::Sums(vec![(1, 1), (2, 4)])).breaks(&[WrongTotal]);
    }
}

#[test]
fn a_look_up_names_every_stream_with_records() {
    let story = || Story::new(Signal::Logs).acked(&[A, B]);
    story().answers(Answer::Streams(vec![1, 2])).breaks(&[]);
    story().answers(Answer::Streams(vec![2])).breaks(&[PartialLookUp]);
    story().answers(Answer::Streams(vec![0, 1, 2])).breaks(&[PhantomLookUp]);
}

#[test]
fn a_series_is_named_only_for_times_when_it_has_a_sample() {
    let current = Record { stream: STREAMS - 1, ..A };
    let ended = Record { time_ms: NOW_MS - 30_000, id: 2, ..current };
    let [current_shift, ended_shift] =
        [current, ended].map(|it| shift(it.stream, it.time_ms).unwrap());
    let names = |shifts| {
        Story::new(Signal::Metrics).acked(&[ended, current]).answers(Answer::Shifts(shifts))
    };
    names(vec![current_shift]).breaks(&[]);
    names(vec![]).breaks(&[PartialLookUp]);
    names(vec![ended_shift, current_shift]).breaks(&[PhantomLookUp]);
}

#[test]
fn a_tail_sends_each_line_once_and_skips_none() {
    let c = Record { id: 3, ..A };
    let d = Record { id: 4, ..A };
    let story = || Story::new(Signal::Logs).acked(&[A]).acked(&[B]).acked(&[c]).acked(&[d]);
    story().tailed(&[&[A], &[B, c], &[d]]).breaks(&[]);
    // A look may meet a later line while it reads, and leave an earlier one to the next look.
    story().tailed(&[&[A], &[c]]).breaks(&[]);
    story().tailed(&[&[A], &[c], &[d]]).breaks(&[Lost]);
    story().tailed(&[&[A], &[A, B]]).breaks(&[Doubled]);
}

#[test]
fn a_tail_may_be_silent_only_while_no_lines_are_stored() {
    let silent = |write: fn(Story, &[Record]) -> Story| {
        let lines = (0..10).map(|id| Record { id, ..FINE_B });
        let story = lines.fold(Story::new(Signal::Logs), |story, line| write(story, &[line]));
        let event = Event::SilentTail(story.selection());
        let mut story = story.then(event);
        story.entries.last_mut().unwrap().start_us = NOW_MS * 1000;
        story
    };
    silent(Story::acked).breaks(&[Stuck]);
    silent(Story::unanswered).breaks(&[]);
}

#[test]
fn a_silent_tail_must_have_sent_even_one_line_that_was_stored_long_before() {
    let silent = |looks: &[&[Record]], seconds: i64| {
        let story = Story::new(Signal::Logs).acked(&[FINE_B]).tailed(looks);
        let event = Event::SilentTail(story.selection());
        let mut story = story.then(event);
        story.entries.last_mut().unwrap().end_us += seconds * 1_000_000;
        story
    };
    silent(&[], 75).breaks(&[Stuck]);
    silent(&[], 65).breaks(&[]);
    silent(&[&[FINE_B]], 75).breaks(&[]);
}

#[test]
fn the_crowd_is_stored_whole_and_counted_exactly() {
    use Question::*;
    let stored = || Ok((0, String::new()));
    let story =
        || Story::new(Signal::Metrics).scraped(NOW_MS, stored()).scraped(NOW_MS + 1, stored());
    story().census(Sums, &[(0, 1, 2), (7, 2, 4)]).breaks(&[]);
    story().census(Sums, &[(0, 1, 2), (7, 2, 2)]).breaks(&[WrongTotal]);
    story().census(HeavySums, &[(0, 1, 3), (7, 2, 4)]).breaks(&[WrongTotal]);
    story().census(CohortSums(7), &[(7, 2, 4)]).census(OneSum(1), &[(0, 1, 2)]).breaks(&[]);
    story().census(CohortSums(7), &[]).breaks(&[WrongTotal]);
    story().census(OneSum(2), &[]).breaks(&[WrongTotal]);
    story().census(Series, &[(0, 1, 1), (7, 2, 1)]).breaks(&[]);
    story().census(Series, &[(0, 1, 2), (7, 2, 1)]).breaks(&[WrongTotal]);
    story().census(Cohorts, &[(0, 0, 1), (7, 0, 1)]).breaks(&[]);
    story().census(Cohorts, &[(0, 0, 1)]).breaks(&[PartialLookUp]);
    story().census(Cohorts, &[(0, 0, 1), (6, 0, 1), (7, 0, 1)]).breaks(&[PhantomLookUp]);
    story()
        .census(Cohorts, &[(0, 0, 1), (7, 0, 1)])
        .scraped(NOW_MS + 2, Ok((1, String::new())))
        .breaks(&[UndueRefusal]);
}

#[test]
fn a_probe_states_each_fact_that_it_owes_once_and_no_other() {
    let facts = |facts: &[&str]| facts.iter().map(|fact| fact.to_string()).collect();
    let probed = |reply| {
        let probe = Probe::Staleness;
        let owed = facts(&["one", "two"]);
        Story::new(Signal::Metrics).then(Event::Probe {
            probe,
            request: String::new(),
            since_ms: Some(NOW_MS),
            owed,
            reply,
        })
    };
    probed(Ok(facts(&["two", "one"]))).breaks(&[]);
    probed(Ok(facts(&["one"]))).breaks(&[WrongAnswer]);
    probed(Ok(facts(&["one", "two", "two"]))).breaks(&[WrongAnswer]);
    probed(Ok(facts(&["one", "two", "three"]))).breaks(&[WrongAnswer]);
    probed(Err(Failure::Status(500, String::new()))).breaks(&[WrongStatus, Vacuous]);
}

#[test]
fn equal_lines_of_one_request_are_all_kept() {
    let line = Record { id: 16, ..A };
    let story = || Story::new(Signal::Logs).acked(&[line]).acked(&[line]);
    story().lists(&[line; 3]).counts(&[(1, 3)]).breaks(&[]);
    story().lists(&[line]).breaks(&[Lost]);
    story().lists(&[line; 6]).breaks(&[Doubled]);
}

#[test]
fn records_that_were_not_sent_or_were_refused_must_not_appear() {
    let far = Record { time_ms: NOW_MS + DAY_MS, ..A };
    Story::new(Signal::Logs).lists(&[A]).acked(&[A]).breaks(&[Phantom]);
    Story::new(Signal::Logs).write(&[A], Err(Failure::Unreachable)).lists(&[A]).breaks(&[Phantom]);
    Story::new(Signal::Logs).refused(&[far], 1).lists(&[far]).breaks(&[Phantom]);
}

#[test]
fn the_first_value_of_a_sample_stays() {
    let story = || Story::new(Signal::Metrics).acked(&[A]);
    story().refused(&[RIVAL_OF_A], 1).lists(&[A]).breaks(&[]);
    story().acked(&[RIVAL_OF_A]).breaks(&[Overwritten]);
    story().unanswered(&[RIVAL_OF_A]).lists(&[RIVAL_OF_A]).breaks(&[Overwritten]);
    Story::new(Signal::Metrics)
        .unanswered(&[A])
        .refused(&[RIVAL_OF_A], 1)
        .lists(&[])
        .breaks(&[Lost]);
}

#[test]
fn no_damage_excuses_a_second_value() {
    for object in ["writer/a-0/log/1", "db/0-0/segments/5-1-0"] {
        Story::new(Signal::Metrics)
            .shows(5, 120, &[(-60, 0), (60, 0)])
            .acked(&[A])
            .then(Event::Damage(vec![object.into()]))
            .shows(6, 120, &[(-60, 0), (60, 0)])
            .acked(&[RIVAL_OF_A])
            .breaks(&[Overwritten]);
    }
}

#[test]
fn refusals_come_when_due_and_only_then() {
    let old = Record { time_ms: NOW_MS - 2 * DAY_MS, ..B };
    Story::new(Signal::Metrics).refused(&[A, old], 1).lists(&[A]).breaks(&[]);
    Story::new(Signal::Metrics).refused(&[A, old], 1).lists(&[]).breaks(&[Lost]);
    Story::new(Signal::Metrics).refused(&[A, old], 2).breaks(&[UndueRefusal]);
    Story::new(Signal::Metrics).acked(&[A, old]).breaks(&[MissingRefusal]);
    let early = Record { time_ms: NOW_MS + 150_000, ..B };
    Story::new(Signal::Metrics).acked(&[early]).breaks(&[MissingRefusal]);
}

#[test]
fn records_near_a_limit_are_stored_unless_counted_as_refused() {
    let near = [A, B].map(|record| Record { time_ms: NOW_MS + 130_000, ..record });
    Story::new(Signal::Logs).refused(&near, 1).lists(&near[..1]).breaks(&[]);
    Story::new(Signal::Logs).refused(&near, 1).lists(&[]).breaks(&[Lost]);
}

#[test]
fn the_only_transient_status_is_503() {
    let fails =
        |status| Story::new(Signal::Logs).write(&[A], Err(Failure::Status(status, String::new())));
    fails(503).breaks(&[]);
    fails(500).breaks(&[WrongStatus]);
    fails(429).breaks(&[WrongStatus]);
}

#[test]
fn a_500_must_name_an_object_that_has_been_damaged() {
    let damage = || Event::Damage(vec!["db/0-0/manifest".into()]);
    let fails =
        |story: Story, text: &str| story.write(&[A], Err(Failure::Status(500, text.into())));
    let damaged = || Story::new(Signal::Logs).then(damage());
    fails(damaged(), "db/0-0/manifest is missing").breaks(&[]);
    fails(damaged(), "db/0-1/manifest is missing").breaks(&[WrongStatus]);
    fails(damaged(), "db/0-0/manifest-spare is missing").breaks(&[WrongStatus]);
    fails(Story::new(Signal::Logs), "db/0-0/manifest").then(damage()).breaks(&[WrongStatus]);
}

#[test]
fn a_files_name_includes_what_follows_its_dot() {
    let fails = |text: &str| {
        Story::new(Signal::Logs)
            .then(Event::Damage(vec!["db/0-0/segments/5-1-0.f496affe".into()]))
            .write(&[A], Err(Failure::Status(500, text.into())))
    };
    fails("db/0-0/segments/5-1-0.f496affe is missing").breaks(&[]);
    fails("cannot read db/0-0/segments/5-1-0.f496affe. Run fsck").breaks(&[]);
    fails("db/0-0/segments/5-1-0.44163e2c is missing").breaks(&[WrongStatus]);
    fails("db/0-0/segments/5-1-0 is missing").breaks(&[WrongStatus]);
}

#[test]
fn fsck_names_the_objects_that_requests_name_and_no_sound_one() {
    let checked = |output: &str| {
        let fails =
            |story: Story| story.write(&[A], Err(Failure::Status(500, "db/0-0/segments/1".into())));
        let damaged =
            Story::new(Signal::Logs).then(Event::Damage(vec!["db/0-0/segments/1".into()]));
        let mut story = fails(damaged);
        let round = story.entries.len() - 2;
        story.entries[round].end_us += 10_000_000;
        fails(story.then(Event::Fsck { is_clean: output.is_empty(), output: output.into() }))
    };
    checked("problem: db/0-0/segments/1 is missing").breaks(&[]);
    checked("").breaks(&[DamageUnseen]);
    checked("problem: db/0-0/segments/1\nproblem: db/0-0/segments/12").breaks(&[Damaged]);
}

#[test]
fn fsck_may_miss_a_spare_map_only_if_one_was_deleted() {
    let after = |object: &str, is_deleted: bool| {
        let deleted = Event::Deleted(Vec::from_iter(is_deleted.then(|| object.into())));
        let mut story =
            Story::new(Signal::Logs).then(deleted).then(Event::Damage(vec![object.into()]));
        story.entries.last_mut().unwrap().end_us += 10_000_000;
        story.then(Event::Fsck {
            is_clean: false,
            output: "problem: folder spare has no backup map".into(),
        })
    };
    after("spare/map-1", true).breaks(&[]);
    after("spare/map-1", false).breaks(&[Damaged]);
    after("db/0-0/manifest-spare", true).breaks(&[Damaged]);
}

#[test]
fn only_what_accept_loss_names_may_go_and_only_until_it_is_sent_again() {
    let later = Record { time_ms: NOW_MS + 1, ..B };
    let loss = |signal| Event::AcceptLoss {
        output: String::new(),
        losses: vec![Loss { signal, from_ms: NOW_MS, to_ms: NOW_MS }],
    };
    let stored = || Story::new(Signal::Metrics).acked(&[A, later]);
    let story = || stored().then(loss(Signal::Metrics));
    story().lists(&[later]).counts(&[(2, 1)]).breaks(&[]);
    story().acked(&[RIVAL_OF_A]).lists(&[RIVAL_OF_A, later]).breaks(&[]);
    story().lists(&[]).breaks(&[Lost]);
    story().acked(&[A]).lists(&[later]).breaks(&[Lost]);
    story().acked(&[B]).lists(&[later]).breaks(&[Lost]);
    stored().then(loss(Signal::Traces)).lists(&[later]).breaks(&[Lost]);
    stored().lists(&[later]).then(loss(Signal::Metrics)).breaks(&[Lost]);
}

#[test]
fn an_alert_fires_for_as_long_as_its_condition_holds_and_no_longer() {
    // Each stretch is so many seconds of the alert firing or not. The condition holds for the first 120.
    let watched = |stretches: &[(usize, bool)]| {
        let condition = Event::Condition { id: 1, rule: String::new() };
        let mut story = Story::new(Signal::Logs).then(condition);
        story.entries.last_mut().unwrap().end_us += 120_000_000;
        let polls = stretches.iter().flat_map(|&(seconds, is_firing)| vec![is_firing; seconds]);
        polls.fold(story, |story, is_firing| {
            story.then(Event::Firing([u64::from(is_firing)].into()))
        })
    };
    watched(&[(30, false), (150, true), (200, false)]).breaks(&[]);
    watched(&[(30, true), (1, false), (100, true)]).breaks(&[AlertDropped]);
    watched(&[(110, true), (100, false)]).breaks(&[AlertDropped]);
    watched(&[(110, false), (20, true)]).breaks(&[AlertMissed]);
    watched(&[(230, true), (1, false)]).breaks(&[AlertLingered]);
    watched(&[(130, true), (100, false), (1, true)]).breaks(&[AlertLingered]);
}

#[test]
fn overlapping_faults_stop_an_alerts_clock_once() {
    let fires_after = |seconds| {
        let mut story = Story::new(Signal::Logs);
        let fault = || (Event::Fault(String::new()), 60);
        for (event, length) in
            [(Event::Condition { id: 1, rule: String::new() }, 200), fault(), fault()]
        {
            story = story.then(event);
            story.entries.last_mut().unwrap().end_us += length * 1_000_000;
        }
        (0..200)
            .fold(story, |it, second| it.then(Event::Firing([u64::from(second >= seconds)].into())))
    };
    fires_after(155).breaks(&[]);
    fires_after(165).breaks(&[AlertMissed]);
}

#[test]
fn the_map_only_moves_forward() {
    let story = || Story::new(Signal::Logs).shows(5, 120, &[(0, 0)]);
    story().shows(6, 135, &[(0, 0), (120, 0)]).breaks(&[]);
    story().shows(4, 120, &[(0, 0)]).breaks(&[MapWentBack]);
    story().shows(6, 105, &[(0, 0)]).breaks(&[MapWentBack]);
    story().shows(6, 120, &[(0, 7)]).breaks(&[EpochChanged]);
    story().shows(6, 120, &[]).breaks(&[EpochChanged]);
    story().shows(6, 135, &[(0, 0), (105, 0)]).breaks(&[EpochChanged]);
    story().shows(6, 210, &[(0, 0)]).breaks(&[ClockFollowed]);
}

#[test]
fn a_restored_map_keeps_its_epochs_and_only_a_spare_has_a_minute_more_of_horizon() {
    // The round takes 20 s, and a node is asked during it.
    let after_round = |by_spare: bool| {
        let wait = |story: Story, seconds| (0..seconds).fold(story, |it, _| it.unanswered(&[B]));
        let story = Story::new(Signal::Logs).shows(5, 120, &[(0, 0)]);
        let mut story = story.then(Event::Damage(vec!["map".into()]));
        story.entries.last_mut().unwrap().end_us += 20_000_000;
        story = wait(story.shows(5, 120, &[(0, 0)]), 18);
        wait(if by_spare { story.then(Event::SpareRestored) } else { wait(story, 1) }, 6)
    };
    after_round(true).shows(6, 225, &[(0, 0)]).breaks(&[]);
    after_round(true).shows(6, 240, &[(0, 0)]).breaks(&[ClockFollowed]);
    after_round(false).shows(6, 210, &[(0, 0)]).breaks(&[ClockFollowed]);
    after_round(true).shows(6, 105, &[(0, 0)]).breaks(&[MapWentBack]);
    after_round(true).shows(4, 120, &[(0, 0)]).breaks(&[MapWentBack]);
    after_round(true).shows(6, 120, &[(0, 7)]).breaks(&[EpochChanged]);
    after_round(true).shows(6, 120, &[]).breaks(&[EpochChanged]);
}

#[test]
fn the_floor_keeps_up_with_time_except_around_a_fault() {
    let shown_after = |story: Story, seconds| {
        (0..seconds).fold(story, |story, _| story.unanswered(&[B])).shows(5, 120, &[(0, 0)])
    };
    let struck = || Story::new(Signal::Logs).then(Event::Fault(String::new()));
    shown_after(Story::new(Signal::Logs), 15).breaks(&[Expired]);
    shown_after(struck(), 15).breaks(&[]);
    shown_after(struck(), 40).breaks(&[Expired]);
}

#[test]
fn a_node_that_spins_swells_or_dies_is_caught() {
    let gauges =
        |reroutes, resident_bytes| Event::Gauges { reroutes, resident_bytes, reused_results: 0 };
    let story = || Story::new(Signal::Logs).then(gauges(0, 1));
    story().then(gauges(20, 1000)).breaks(&[]);
    story().then(gauges(100_000, 1)).breaks(&[UnboundedRetries]);
    story().then(Event::PeakMemory(1001)).breaks(&[UnboundedMemory]);
    story().then(gauges(0, 1001)).breaks(&[UnboundedMemory]);
    story().then(Event::Exit(String::new())).breaks(&[NodeExited]);
    story().then(Event::Fsck { is_clean: false, output: String::new() }).breaks(&[Damaged]);
}

#[test]
fn a_slow_recovery_is_caught() {
    let resumes_after = |trial, wait_ms: i64| {
        let crashed = Story::new(Signal::Logs).then(Event::Trial(trial));
        let index = crashed.entries.len() - 1;
        let fresh = Record { time_ms: NOW_MS + 14_000, ..A };
        let mut story = Signal::ALL
            .into_iter()
            .fold(crashed, |story, signal| Story { signal, ..story }.acked(&[fresh]));
        let resumed_us = story.entries.last().unwrap().end_us;
        story.entries[index].start_us = resumed_us - wait_ms * 1000;
        story.entries[index].end_us = resumed_us;
        story
    };
    for trial in [Trial::WriterCrash, Trial::CoordinatorCrash, Trial::WriterPause] {
        resumes_after(trial, 1400).breaks(&[]);
        resumes_after(trial, 1600).breaks(&[SlowRecovery]);
    }
    Story::new(Signal::Logs).then(Event::Trial(Trial::Join)).breaks(&[SlowRecovery]);
    let restarting = Story::new(Signal::Logs).then(Event::Trial(Trial::RollingRestart));
    restarting.unanswered(&[A]).concurrently().breaks(&[SlowRecovery]);
}

#[test]
fn errors_while_nodes_leave_or_long_after_a_link_is_cut_are_caught() {
    let refuses_after = |trial, seconds: i64| {
        let mut story = Story::new(Signal::Logs).then(Event::Trial(trial));
        story.entries.last_mut().unwrap().end_us += 20_000_000;
        let waited = (1..seconds).fold(story, |story, _| story.unanswered(&[B]));
        waited.write(&[A], Err(Failure::Status(503, String::new())))
    };
    refuses_after(Trial::CutLink, 6).breaks(&[]);
    refuses_after(Trial::CutLink, 8).breaks(&[SlowRecovery]);
    refuses_after(Trial::Leave, 1).breaks(&[SlowRecovery]);
}

#[test]
fn a_pause_of_over_15_s_in_an_upgrade_is_caught() {
    let pauses_for = |seconds| {
        let mut story = Story::new(Signal::Logs).then(Event::Trial(Trial::Upgrade));
        let trial = story.entries.last_mut().unwrap();
        let start_us = trial.start_us;
        trial.end_us = start_us + 40_000_000;
        for (at, signal) in (seconds..40).flat_map(|at| Signal::ALL.map(|signal| (at, signal))) {
            let end_us = start_us + at * 1_000_000;
            let records = vec![Record { time_ms: end_us / 1000, id: at as u64 * 2 + 1001, ..A }];
            story = story.acked(&records);
            let entry = story.entries.last_mut().unwrap();
            entry.start_us = end_us - 1;
            entry.end_us = end_us;
            if let Event::Write { signal: written, .. } = &mut entry.event {
                *written = signal;
            }
        }
        story
    };
    pauses_for(14).breaks(&[]);
    pauses_for(16).breaks(&[SlowRecovery]);
}

#[test]
fn a_resent_line_may_count_again_only_if_its_clock_may_have_whole_seconds_and_its_batch_changed() {
    // This id has three copies.
    let whole = Record { time_ms: NOW_MS + 1000, id: 16, ..A };
    let single = Record { time_ms: NOW_MS + 1000, id: 17, ..A };
    let fine = Record { time_ms: NOW_MS + 1, id: 18, ..A };
    let other = Record { stream: 9, time_ms: NOW_MS + 1, id: 19 };
    let sent =
        |first: &[Record], second: &[Record]| Story::new(Signal::Logs).acked(first).acked(second);
    let with = |copies, rest: Record| [vec![whole; copies], vec![rest]].concat();
    sent(&[whole], &[whole, other]).lists(&with(6, other)).breaks(&[]);
    sent(&[whole], &[whole, other]).lists(&with(9, other)).breaks(&[Doubled]);
    sent(&[other, whole], &[whole, other]).lists(&with(6, other)).breaks(&[Doubled]);
    sent(&[whole, fine], &[fine, whole]).lists(&with(6, fine)).breaks(&[Doubled]);
    sent(&[single], &[single, other]).lists(&[single, single, other]).breaks(&[]);
    sent(&[single], &[single, other]).lists(&[single, single, single, other]).breaks(&[Doubled]);
    sent(&[other, single], &[single, other]).lists(&[single, single, other]).breaks(&[Doubled]);
    sent(&[single], &[single, fine]).lists(&[single, single, fine]).breaks(&[Doubled]);
    let upgrading = |format, before: &[&[Record]], after: &[Record]| {
        let story = Story::new(Signal::Logs).then(Event::OldFormat(format));
        let mut story = before.iter().copied().fold(story, Story::acked).then(Event::Upgrade);
        story.entries.last_mut().unwrap().node = None;
        story.acked(after)
    };
    let rebatched = [&[single][..], &[single, other]];
    let twice = [single, single, other];
    upgrading(1, &rebatched, &[other]).lists(&twice).breaks(&[Doubled]);
    for format in [2, 3] {
        upgrading(format, &rebatched, &[other]).lists(&twice).breaks(&[]);
        upgrading(format, &rebatched, &[single])
            .lists(&[single, single, single, other])
            .breaks(&[Doubled]);
        upgrading(format, &[&[single, other]], &[single, other]).lists(&twice).breaks(&[Doubled]);
    }
}

#[test]
fn a_record_below_a_floor_that_its_node_has_shown_is_caught() {
    let floor = (A.time_ms + 1) * 1_000_000;
    let expired = || {
        let mut story = Story::new(Signal::Logs).acked(&[A]);
        story.entries[0].event = Event::Settings(Settings {
            retention_ms: 10_000,
            max_future_ms: 120_000,
            memory_bytes: None,
        });
        story.entries.iter_mut().for_each(|entry| entry.end_us = entry.start_us);
        story.then(Event::Status(Status { floor, ..Status::default() }))
    };
    let report = |story: Story| super::check(&story.entries).unwrap().violations;
    let later = || (0..10).fold(expired(), |story, _| story.unanswered(&[B]));
    assert!(report(later().lists(&[A])).contains_key(&Expired));
    assert!(report(later().counts(&[(A.stream, 1)])).contains_key(&WrongTotal));
    assert!(!report(later().counts(&[])).contains_key(&WrongTotal));
    assert!(report(expired().acked(&[B])).contains_key(&MissingRefusal));
}

#[test]
fn a_run_without_answers_proves_nothing() {
    let mut story = Story::new(Signal::Logs);
    story.entries.truncate(2);
    story.breaks(&[Vacuous]);
}

#[test]
fn a_copy_of_the_bucket_must_have_what_was_visible_when_it_was_made() {
    let story = || Story::new(Signal::Metrics).acked(&[A]).unanswered(&[B]);
    story().copy_gives(Ok(&[A])).lists(&[A, B]).breaks(&[]);
    story().copy_gives(Ok(&[A, B])).lists(&[A]).breaks(&[]);
    story().copy_gives(Ok(&[])).lists(&[A]).breaks(&[NotInBucket]);
    story().lists(&[A, B]).copy_gives(Ok(&[A])).breaks(&[NotInBucket]);
    story().copy_gives(Err(Failure::Status(500, "damaged".into()))).breaks(&[NotInBucket]);
}
