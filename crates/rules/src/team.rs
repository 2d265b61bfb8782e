//! Rule groups that belong to a team: they have `selectors`, and read and give only what those match.
//!
//! A confined caller sees and changes only the groups whose selectors lie within its own.

use treering_core::{
    Confinement, Labels, METRIC_NAME, Matcher, QueryLimits, Result, Selectors, Tenant,
};

use crate::group::Group;

impl Group {
    /// What its rules may read.
    pub fn visible(&self) -> Result<Selectors> {
        if self.selectors.is_empty() {
            return Ok(Selectors::everything());
        }
        let parse = |text: &String| treering_promql::selector(text, &QueryLimits::default());
        Selectors::new(self.selectors.iter().map(parse).collect::<Result<_>>()?)
    }

    pub fn is_shown_to(&self, caller: &Confinement, tenant: &Tenant) -> bool {
        caller.visible(tenant).is_none_or(|allowed| {
            self.sources().is_ok_and(|sources| sources.is_none())
                && self.visible().is_ok_and(|visible| visible.lies_within(&allowed))
        })
    }

    /// Gives it the caller's selectors if it has none, and the labels that its selectors fix, which an
    /// aggregation would drop. Says why, if the caller may not store it.
    pub fn claim_for(&mut self, caller: &Confinement, tenant: &Tenant) -> Result<(), String> {
        let allowed = caller.visible(tenant);
        if let Some(allowed) = allowed.as_ref().filter(|_| self.selectors.is_empty()) {
            self.selectors = allowed.each().iter().map(|selector| text_of(selector)).collect();
        }
        if let Some(allowed) = allowed.filter(|_| !self.is_shown_to(caller, tenant)) {
            return Err(format!(
                "its selectors must lie within {allowed}, and it can have no source_tenants"
            ));
        }
        let visible = self.visible().map_err(|error| error.to_string())?;
        for (name, value) in visible.fixed_labels() {
            // An alert's label is a template.
            if name != METRIC_NAME && self.labels.get(name).is_none() && !value.contains("{{") {
                self.labels = self.labels.with(name, value);
            }
        }
        Ok(())
    }
}

fn text_of(selector: &[Matcher]) -> String {
    let quoted = |text: &str| serde_json::Value::from(text).to_string();
    let matchers = selector.iter().map(|matcher| {
        let name = matcher.name();
        let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_')
            && !name.starts_with(|c: char| c.is_ascii_digit());
        let name = if is_plain { name.into() } else { quoted(name) };
        format!("{name}{}{}", matcher.op().symbol(), quoted(matcher.value()))
    });
    format!("{{{}}}", Vec::from_iter(matchers).join(", "))
}

/// Whether a rule may give a series, or an alert. An alert may lack a label that is tested but not fixed:
/// it is then no other team's, and must still fire.
pub fn may_give(visible: &Selectors, labels: &Labels, is_alert: bool) -> bool {
    let passes = |matcher: &Matcher| match labels.get(matcher.name()) {
        Some(value) => matcher.matches(value),
        None => is_alert || matcher.matches(""),
    };
    visible.fixed_labels().all(|(name, _)| name == METRIC_NAME || labels.get(name).is_some())
        && visible.each().iter().any(|selector| selector.iter().all(passes))
}
