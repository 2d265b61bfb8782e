//! Tells whether the target's rules drop a series, or only miss a label that the source has changed.

use treering_core::{Labels, Timestamp, relabel::Relabelling};

use super::relabelling::Relabellings;

/// For a series that has no [`Relabellings::home`], whether the rules that led to its drop have read
/// their labels as they would have from its sender.
pub fn is_certain_drop(both: Relabellings<'_>, stored: &Labels, time: Timestamp) -> bool {
    let applied = both.source.changing_labels_at(time);
    if applied.is_empty() {
        return true;
    }
    let rules = both.target.current();
    let up_to = |place: usize| Relabelling::for_all_times(rules[..=place].to_vec());
    let passes =
        |&place: &usize| up_to(place).apply_after(both.source, stored.clone(), time).is_some();
    let filter_place = Vec::from_iter(0..rules.len()).partition_point(passes);
    let changing = up_to(filter_place).changing_labels_at(time);
    let is_further = |rule| changing.contains(rule) && !applied.contains(rule);
    let reads_changed_label = |place: usize| {
        let read = rules[place].source_labels();
        let mut applied_too_soon = applied.iter().filter(|rule| !rules[..place].contains(rule));
        applied_too_soon.any(|rule| read.iter().any(|label| rule.may_change(label)))
    };
    let further_places = (0..filter_place).filter(|&place| is_further(&rules[place]));
    !further_places.chain([filter_place]).any(reads_changed_label)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn a_drop_is_certain_unless_it_rests_on_a_label_that_the_source_has_changed() {
        let keep =
            |label, regex| json!({"action": "keep", "source_labels": [label], "regex": regex});
        let drop_env = json!({"action": "labeldrop", "regex": "env"});
        let prefix =
            json!({"source_labels": ["team"], "target_label": "team", "replacement": "eu-$1"});
        let copy_env = json!({"source_labels": ["env"], "target_label": "tier"});
        let parse =
            |rules: Value| Relabelling::for_all_times(serde_json::from_value(rules).unwrap());
        let source = &parse(json!([keep("env", "prod"), prefix, drop_env]));
        let stored = Labels::from_sorted([("job", "shop"), ("team", "eu-cart")]);
        let time = Timestamp::from_secs(1);
        for (rules, is_certain) in [
            (json!([keep("env", "prod|stage"), prefix, drop_env]), false),
            (json!([keep("env", "prod|stage")]), false),
            (json!([keep("team", "cart"), prefix, drop_env]), false),
            (json!([copy_env, prefix, drop_env, keep("tier", "prod")]), false),
            (json!([keep("env", "prod"), keep("job", "db"), prefix, drop_env]), true),
            (json!([keep("job", "db"), keep("env", "prod|stage"), prefix, drop_env]), true),
            (json!([prefix, keep("team", "cart"), drop_env]), true),
            (json!([prefix, drop_env, keep("env", "stage")]), true),
        ] {
            let both = Relabellings { source, target: &parse(rules.clone()) };
            assert_eq!(both.home(&stored, time), None, "{rules}");
            assert_eq!(is_certain_drop(both, &stored, time), is_certain, "{rules}");
        }
    }
}
