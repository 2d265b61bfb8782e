//! The crowd's scrapes are never refused, and each census lies between the scrapes that were acknowledged before it and
//! those that were sent before its end.

use std::collections::BTreeMap;

use super::{Damages, Report, Retention, Violation};
use crate::crowd::cohort_of;
use crate::history::{Census, Entry, Event, Failure, PARTS, Question, Signal};

struct Scrape {
    cohort: u64,
    size: u32,
    sent_us: i64,
    acknowledged_us: i64,
}

/// By cohort and part: how many series there are, and what their values add up to.
type Groups = BTreeMap<(u64, u32), (u64, u64)>;

fn groups(size: u32, cohort: u64) -> Groups {
    let mut groups = Groups::new();
    for number in 1..=size {
        let (count, sum) =
            groups.entry((cohort_of(number, size, cohort), number % PARTS)).or_default();
        *count += 1;
        *sum += u64::from(number);
    }
    groups
}

pub fn check(history: &[Entry], retention: &Retention, damages: &Damages, report: &mut Report) {
    let mut scrapes = BTreeMap::new();
    let mut cohorts = BTreeMap::new();
    for entry in history {
        let &Event::Scrape { time_ms, cohort, size, ref reply } = &entry.event else { continue };
        if let Err(Failure::Unreachable) = reply {
            continue;
        }
        cohorts.entry(cohort).or_insert_with(|| groups(size, cohort));
        let new = Scrape { cohort, size, sent_us: entry.start_us, acknowledged_us: i64::MAX };
        let scrape = scrapes.entry(time_ms).or_insert(new);
        match reply {
            Ok((0, _)) => scrape.acknowledged_us = entry.end_us,
            Ok((_, reason)) if damages.are_named(entry, reason) => {}
            Ok((_, reason)) => {
                report.flag(Violation::UndueRefusal, entry, format_args!("the crowd: {reason}"))
            }
            Err(_) => {}
        }
    }
    let mut answers = 0;
    let mut heavy_answers = 0;
    for entry in history {
        let Event::Censuses { question, reply: Ok(censuses) } = &entry.event else { continue };
        answers += 1;
        heavy_answers += usize::from(*question == Question::HeavySums);
        for census in censuses {
            let covered = scrapes.range(census.after_ms + 1..=census.until_ms);
            let covered = covered.map(|(&time_ms, scrape)| {
                let given_up_us = damages.given_up_us(Signal::Metrics, time_ms, entry.end_us);
                let is_owed = scrape.acknowledged_us < entry.start_us
                    && time_ms >= retention.kept_from_ms(entry)
                    && given_up_us.is_none_or(|given_up_us| given_up_us < scrape.sent_us);
                (scrape, &cohorts[&scrape.cohort], is_owed)
            });
            judge(entry, *question, census, covered, report);
        }
    }
    if !scrapes.is_empty() {
        let acknowledged = scrapes.values().filter(|it| it.acknowledged_us != i64::MAX).count();
        let figure = format!(
            "crowd: {acknowledged} scrapes acknowledged, in {} epochs; {answers} answers checked, {heavy_answers} of them heavy",
            cohorts.len()
        );
        if acknowledged == 0 || answers == 0 {
            report.flag(Violation::Vacuous, &history[0], &figure);
        }
        report.figures.push(figure);
    }
}

fn judge<'a>(
    entry: &Entry,
    question: Question,
    census: &Census,
    covered: impl Iterator<Item = (&'a Scrape, &'a Groups, bool)>,
    report: &mut Report,
) {
    // For each group: the least possible, the answer, and the most possible.
    let mut bounds = BTreeMap::<(u64, u32), [u64; 3]>::new();
    for &(cohort, part, total) in &census.totals {
        bounds.entry((cohort, part)).or_default()[1] += total;
    }
    for (scrape, groups, is_owed) in covered {
        let selected: Groups = match question {
            Question::CohortSums(cohort) => groups
                .range((cohort, 0)..(cohort, PARTS))
                .map(|(group, it)| (*group, *it))
                .collect(),
            Question::OneSum(number) => [(
                (cohort_of(number, scrape.size, scrape.cohort), number % PARTS),
                (1, number.into()),
            )]
            .into(),
            _ => groups.clone(),
        };
        for ((cohort, part), (count, sum)) in selected {
            let part = if question == Question::Cohorts { 0 } else { part };
            let include = |bound: &mut u64| match question {
                Question::Series => *bound = count,
                Question::Cohorts => *bound = 1,
                _ => *bound += sum,
            };
            let [least, _, most] = bounds.entry((cohort, part)).or_default();
            if is_owed {
                include(least);
            }
            if scrape.sent_us < entry.end_us {
                include(most);
            }
        }
    }
    if let Some((group, [least, total, most])) = bounds.iter().find(|(_, it)| !it.is_sorted()) {
        let violation = match question {
            Question::Cohorts if total < least => Violation::PartialLookUp,
            Question::Cohorts => Violation::PhantomLookUp,
            _ => Violation::WrongTotal,
        };
        let Census { after_ms, until_ms, .. } = census;
        let evidence = format_args!(
            "the crowd's {question:?} from {after_ms} to {until_ms}: cohort and part {group:?} has {total}, not {least} to {most}"
        );
        report.flag(violation, entry, evidence);
    }
}
