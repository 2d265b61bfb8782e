//! The lines that a query names for deletion.

use itertools::Itertools;
use treering_core::{
    Error, LINE, MatchOp, Matcher, Query, QueryLimits, Result, Subject, TimeRange, Timestamp,
    policy::Deletion, re2,
};
use treering_engine::Backend;
use treering_logs::Order;

use crate::{
    pipeline::ERROR,
    syntax::{LabelFilter, LineFilter, LineOp, LogQuery, Operand, Stage, parse_selector},
    worker::{Entries, Source},
};

/// Storage applies a deletion by itself, and so takes only what needs no parser.
pub fn subject(text: &str, limits: &QueryLimits) -> Result<Subject> {
    let LogQuery { matchers, stages } = parse_selector(text, limits)?;
    let mut fields = Vec::new();
    for stage in stages {
        match stage {
            Stage::Line(filter) => fields.push(of_line(&filter)?),
            Stage::Filter(filter) => add_conjuncts(filter, &mut fields)?,
            _ => return Err(unsupported()),
        }
    }
    Ok(Subject { matchers, fields, ..Subject::default() })
}

/// Whether a metric query, at its times from `first` on, reads a line that a deletion is about to take.
pub async fn reads_lines_of(
    backend: &dyn Backend,
    query: &Query,
    text: &str,
    first: Timestamp,
    deletion: &Deletion,
) -> Result<bool> {
    let deleted = parse_selector(&deletion.query, query.limits())?;
    for range in crate::ranges(text, query.limits())? {
        let start = first.plus_nanos(-range.range_nanos.saturating_add(range.offset_nanos));
        let time = deletion.time.intersect(TimeRange::new(start, Timestamp::MAX));
        // A deletion's stages change no line, so they can go before any others.
        let mut logs = deleted.clone();
        logs.matchers.extend(range.logs.matchers);
        let stages = range.logs.stages.into_iter();
        logs.stages.extend(stages.take_while(|stage| !matches!(stage, Stage::Unwrap(..))));
        let task = Entries { logs, time, order: Order::NewestFirst, limit: 1 };
        if !task.fetch(Source { backend, query }).await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn of_line(LineFilter { op, negated, operands }: &LineFilter) -> Result<Matcher> {
    let pattern = |operand: &Operand| match (op, operand) {
        (LineOp::Contains, Operand::Text(text)) => Ok(format!("(?:{})", re2::quote(text))),
        (LineOp::Regex, Operand::Text(text)) => {
            Matcher::new(LINE, MatchOp::Regex, text).map(|_| format!("(?-s:{text})"))
        }
        _ => Err(unsupported()),
    };
    let patterns: Vec<_> = operands.iter().map(pattern).try_collect()?;
    let op = if *negated { MatchOp::NotRegex } else { MatchOp::Regex };
    Matcher::new(LINE, op, format!(".*(?:{}).*", patterns.join("|")))
}

fn add_conjuncts(filter: LabelFilter, fields: &mut Vec<Matcher>) -> Result<()> {
    match filter {
        // In a query, neither of these names stands for a label.
        LabelFilter::Text(matcher) if [LINE, ERROR].contains(&matcher.name()) => {
            return Err(unsupported());
        }
        LabelFilter::Text(matcher) => fields.push(matcher),
        LabelFilter::And(all) => {
            all.into_iter().try_for_each(|conjunct| add_conjuncts(conjunct, fields))?
        }
        _ => return Err(unsupported()),
    }
    Ok(())
}

fn unsupported() -> Error {
    let cause = "a deletion takes a selector, the line filters |=, !=, |~ and !~ with texts, and \
                 matchers of metadata such as | user=\"a\", but no other stage";
    Error::Invalid(cause.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_filter_matches_what_it_does_in_a_query() {
        for (filters, line, is_deleted) in [
            ("|= `a.<b>_`", "x\na.<b>_\ny", true),
            ("|= `a.<b>_`", "ax<b>_", false),
            ("|= `a` or `b` != `c`", "b", true),
            ("|= `a` or `b` != `c`", "bc", false),
            ("!= `a` or `b`", "b", false),
            ("|~ `^a.b$`", "a\nb", false),
            ("|~ `^a.b$`", "xa-b", false),
            ("|~ `(?i)^a.b$` or `c`", "A-b", true),
            ("|~ `(?i)^a.b$` or `c`", "C", false),
        ] {
            let fields =
                subject(&format!("{{a=`b`}} {filters}"), &Default::default()).unwrap().fields;
            assert_eq!(
                fields.iter().all(|field| field.matches(line)),
                is_deleted,
                "{filters} {line:?}"
            );
        }
    }
}
