//! Each probe's reply states exactly the facts that it owes, once each.

use std::collections::BTreeMap;

use super::{Report, Retention, Violation};
use crate::history::{Entry, Event};

pub fn check(history: &[Entry], retention: &Retention, report: &mut Report) {
    let mut answers = BTreeMap::new();
    for entry in history {
        let Event::Probe { probe, request, since_ms, owed, reply } = &entry.event else { continue };
        let count = answers.entry(probe).or_insert(0);
        if since_ms.is_some_and(|since_ms| since_ms < retention.kept_from_ms(entry)) {
            continue;
        }
        let Ok(mut surplus) = reply.clone() else { continue };
        *count += usize::from(!owed.is_empty());
        let mut take = |fact| {
            surplus.iter().position(|it| it == fact).map(|index| surplus.remove(index)).is_some()
        };
        let missing: Vec<_> = owed.iter().filter(|fact| !take(*fact)).collect();
        if !missing.is_empty() || !surplus.is_empty() {
            let evidence =
                format_args!("{probe:?}: {request} lacks {missing:?}, and adds {surplus:?}");
            report.flag(Violation::WrongAnswer, entry, evidence);
        }
    }
    for (probe, count) in answers {
        let figure = format!("{probe:?} probes: {count} answers checked");
        if count == 0 {
            report.flag(Violation::Vacuous, &history[0], &figure);
        }
        report.figures.push(figure);
    }
}
