//! Which recording rules an alert's evaluator must evaluate for one of their readers.
//!
//! Thousands of groups may record one metric, each for its own service, with no label set by the rule.
//! Only their expressions then tell which of them a reader depends on.

use treering_core::{Matcher, QueryLimits};

use super::versions::Version;
use crate::{
    group::{Group, Language},
    rule::Rule,
    yields::Yield,
};

/// Whether a rule may select what one of a group's rules records.
pub fn is_fed_by_group(reader: &Rule, language: Language, group: &Group) -> bool {
    let reads = reader.reads();
    let mut records =
        group.rules.iter().filter(|rule| !rule.record.is_empty() && reader.may_read(&rule.record));
    records.any(|rule| {
        let given = Yield::of_record(group, rule);
        reads(&given) && may_select_result(reader, (language, &rule.expr), &given)
    })
}

pub fn is_fed_by(reader: &Rule, version: &Version) -> bool {
    let given = version.yields();
    let may_select = |rule: &Rule| may_select_result(reader, (rule.language, &rule.expr), &given);
    reader.reads()(&given) && version.rule.as_deref().is_none_or(may_select)
}

/// False if each of the reader's selectors asks for a label's value that the expression has not read.
fn may_select_result(reader: &Rule, (language, expr): (Language, &str), given: &Yield) -> bool {
    let find = match language {
        Language::Promql => treering_promql::selectors,
        Language::Logql => treering_logql::selectors,
    };
    let Ok(inputs) = find(expr, &QueryLimits::default()) else { return true };
    // A stream that lacks the label may get it from a parser.
    let rules_out = |read: &Matcher, wanted: &Matcher| !read.matches("") && read.excludes(wanted);
    let is_never_met = |wanted: &Matcher| {
        let name = wanted.name();
        given.labels.get(name).is_none()
            && !wanted.matches("")
            && !may_set(language, expr, name)
            && inputs.iter().all(|input| input.iter().any(|matcher| rules_out(matcher, wanted)))
    };
    let may_select =
        |selector: &Vec<Matcher>| given.may_pass(selector) && !selector.iter().any(is_never_met);
    reader.selection().selectors.iter().any(may_select)
}

/// Whether an expression may give a label a value that none of its selected series or streams has.
fn may_set(language: Language, expr: &str, label: &str) -> bool {
    let setters: &[&str] = match language {
        Language::Promql => &["label_", "count_values", "histogram_quantiles", "info"],
        // Without `drop` or `keep`, a parser leaves the labels of a stream alone.
        Language::Logql => &["label_", "drop", "keep"],
    };
    let expr = expr.to_lowercase();
    label.starts_with("__") || setters.iter().any(|setter| expr.contains(setter))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_rule_is_left_out_only_if_its_result_cannot_have_the_wanted_label() {
        let group = |rule| -> Group {
            serde_json::from_value(json!({"name": "g", "rules": [rule]})).unwrap()
        };
        let of_reader = group(json!({"alert": "A", "expr": "errors{job='a'} > 0"}));
        let reader = Rule::new(Language::Promql, &of_reader, &of_reader.rules[0]).unwrap();
        let (promql, logql) = (Language::Promql, Language::Logql);
        for (language, expr, feeds) in [
            (promql, "sum by (job) (x{job='a'})", true),
            (promql, "sum by (job) (x{job='b'}) / sum by (job) (y{job=~'b|c'})", false),
            (promql, "x{job='b'} or y", true),
            (promql, "label_replace(x{job='b'}, 'job', 'a', '', '')", true),
            (promql, "COUNT_VALUES('job', x{job='b'})", true),
            (logql, r#"count_over_time({job="b"} | json [1m])"#, false),
            (logql, r#"count_over_time({job="b"} | label_format job="a" [1m])"#, true),
            (logql, r#"count_over_time({app="b", job!="a"} | json [1m])"#, true),
        ] {
            let producer = group(json!({"record": "errors", "expr": expr}));
            assert_eq!(is_fed_by_group(&reader, language, &producer), feeds, "{expr}");
        }
        let rule = json!({"record": "errors", "expr": "x{job='b'}", "labels": {"job": "a"}});
        assert!(is_fed_by_group(&reader, promql, &group(rule)));
    }
}
