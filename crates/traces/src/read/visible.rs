//! The spans that a confined reader may see: those whose resource passes one of its selectors.

use treering_core::{MatchOp, Matcher, Query, Selectors};

use crate::{Field, Filter, Place, Test, record::Record};

/// In a label with more underscores than this, they are all dots or none is.
const MAX_MIXED_UNDERSCORES: usize = 5;

/// Unlike a search's own filter, this is exact, since no one tests it again.
pub(super) fn visible_to(query: &Query) -> Filter {
    let Some(visible) = query.confinement().visible(query.tenant()) else { return Filter::All };
    let all_pass = |selector: &Vec<Matcher>| Filter::And(selector.iter().map(passing).collect());
    let any_passes = |list: &[Vec<Matcher>]| Filter::Or(list.iter().map(all_pass).collect());
    Filter::And(visible.lists().map(any_passes).collect())
}

/// Whether a confined sender may write the spans of a resource. A reader needs only one spelling of a
/// label to pass, so here all must, or another would show them to another team.
pub(crate) fn may_write(allowed: &Selectors, resource: Record<'_>) -> bool {
    let passes = |matcher: &Matcher| {
        let keys = attribute_keys(matcher.name());
        let named = resource.entries().filter(|&(place, key, _)| {
            place == Place::ResourceAttribute && keys.iter().any(|known| known == key)
        });
        let verdicts =
            named.map(|(.., value)| value.as_str().is_some_and(|text| matcher.matches(text)));
        verdicts.min().unwrap_or_else(|| matcher.matches(""))
    };
    allowed.have_any(|selector| selector.iter().all(passes))
}

/// A value that is not text passes no matcher.
fn passing(matcher: &Matcher) -> Filter {
    let keys = attribute_keys(matcher.name());
    let any = |test: Test| {
        let fields = keys.iter().map(|key| Field::new(Place::ResourceAttribute, key));
        Filter::Or(fields.map(|field| Filter::Field(field, test.clone())).collect())
    };
    let passes = any(Test::Str(matcher.clone()));
    if !matcher.matches("") {
        return passes;
    }
    let is_absent = Filter::Not(any(Test::Present).into());
    let none_fails = Filter::Not(any(Test::Str(opposite(matcher))).into());
    Filter::And(vec![none_fails, Filter::Or(vec![is_absent, passes])])
}

fn opposite(matcher: &Matcher) -> Matcher {
    let op = match matcher.op() {
        MatchOp::Equal => MatchOp::NotEqual,
        MatchOp::NotEqual => MatchOp::Equal,
        MatchOp::Regex => MatchOp::NotRegex,
        MatchOp::NotRegex => MatchOp::Regex,
    };
    Matcher::new(matcher.name(), op, matcher.value()).expect("it has been compiled before")
}

/// The attributes that become this label in metrics and logs, where a dot turns into an underscore.
fn attribute_keys(label: &str) -> Vec<String> {
    if label.matches('_').count() > MAX_MIXED_UNDERSCORES {
        return vec![label.into(), label.replace('_', ".")];
    }
    let mut words = label.split('_');
    let first = vec![words.next().unwrap_or_default().to_owned()];
    words.fold(first, |keys, word| {
        keys.iter().flat_map(|key| ['_', '.'].map(|mark| format!("{key}{mark}{word}"))).collect()
    })
}
