//! What is known of a rule's series without evaluating it. Rules are related to each other by this.

use treering_core::{Labels, METRIC_NAME, Matcher, Selectors};

use crate::{
    alerts::{ALERT_METRICS, NAME_LABEL},
    group::{Definition, Group},
    text::Texts,
};

/// The series that a rule may give.
#[derive(Clone)]
pub struct Yield {
    /// They all have these.
    pub labels: Labels,
    /// They lie within this [outline](Group::outline) of their group's selectors.
    visible: Selectors,
    /// An alert may lack a label that those test.
    is_of_alerts: bool,
}

impl Yield {
    pub fn of_record(group: &Group, rule: &Definition) -> Self {
        Self::of_metric(&rule.record, &[&group.labels, &rule.labels], group.outline())
    }

    /// Later labels replace earlier ones.
    pub fn of_metric(metric: &str, labels: &[&Texts], visible: Selectors) -> Self {
        let set = labels.iter().flat_map(|texts| texts.iter()).map(|(name, text)| (name, &**text));
        let labels = Labels::from_pairs(set.chain([(METRIC_NAME, metric)]));
        Self { labels, visible, is_of_alerts: false }
    }

    /// Of any recording rule of a group with these selectors.
    pub fn any_within(visible: Selectors) -> Self {
        Self { labels: Labels::default(), visible, is_of_alerts: false }
    }

    pub fn of_alerts(alert: &str, visible: &Selectors) -> [Self; 2] {
        ALERT_METRICS.map(|metric| Self {
            labels: Labels::from_pairs([(METRIC_NAME, metric), (NAME_LABEL, alert)]),
            visible: visible.clone(),
            is_of_alerts: true,
        })
    }

    /// Whether one of them may pass a selector.
    pub fn may_pass(&self, selector: &[Matcher]) -> bool {
        let is_open = |matcher: &&Matcher| {
            self.labels.get(matcher.name()).is_none() && !(self.is_of_alerts && matcher.matches(""))
        };
        let allows = |allowed: &[Matcher]| {
            (self.is_of_alerts || may_pass(allowed, &self.labels))
                && !selector.iter().filter(is_open).any(|a| allowed.iter().any(|b| a.excludes(b)))
        };
        may_pass(selector, &self.labels) && self.visible.have_any(allows)
    }

    /// Whether a confined reader may see one of them.
    pub fn may_show_in(&self, visible: &Selectors) -> bool {
        visible.have_any(|selector| self.may_pass(selector))
    }

    /// Whether a recorded series may be one of them.
    pub fn may_include(&self, series: &Labels) -> bool {
        self.labels.iter().all(|(name, value)| series.get(name) == Some(value))
            && self.visible.has(&series.iter())
    }
}

/// Whether a selector may select series that all have some labels.
pub fn may_pass(selector: &[Matcher], labels: &Labels) -> bool {
    selector.iter().all(|matcher| labels.get(matcher.name()).is_none_or(|set| matcher.matches(set)))
}
