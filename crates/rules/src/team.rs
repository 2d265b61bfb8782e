//! Rule groups that belong to a team: they have `selectors`, and read and give only what those match.
//!
//! A confined caller sees and changes only the groups whose selectors lie within its own. Teams use the
//! same names and expressions, so rules are never related by those alone. One reads another by
//! [`crate::rule::Rule::reads`], and goes on from another by [`Holder::may_inherit`].

use std::{
    hash::{Hash, Hasher},
    sync::{Arc, LazyLock, OnceLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use treering_core::{Confinement, Error, Labels, METRIC_NAME, Matcher, Result, Selectors, Tenant};
use treering_metrics::hides_team;
use treering_promql::uncompiled_selector;

use crate::{
    catalog::{Former, Stored},
    group::{Group, GroupKey},
    text::Pool,
};

/// What a matcher, or one value in its list, takes in both parsed forms beside its text.
const PARSED_ITEM_BYTES: usize = 256;

static SELECTORS: LazyLock<Pool<Written>> = LazyLock::new(Pool::default);

/// A group's `selectors`. They are parsed once, for all its rules and editions.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct GroupSelectors(Option<Arc<Written>>);

#[derive(Debug)]
struct Written {
    texts: Vec<String>,
    parsed: OnceLock<Result<Parsed>>,
}

/// Neither has a compiled pattern, since every node holds every group's.
#[derive(Debug)]
struct Parsed {
    uncompiled: Selectors,
    outline: Selectors,
}

impl Written {
    fn parsed(&self) -> &Result<Parsed> {
        self.parsed.get_or_init(|| {
            let parsed = Selectors::new(self.texts.iter().map(|text| uncompiled_selector(text)));
            let parsed = parsed.map_err(|error| Error::Invalid(format!("selectors: {error}")))?;
            Ok(Parsed { uncompiled: parsed.uncompiled(), outline: parsed.outline() })
        })
    }
}

impl PartialEq for Written {
    fn eq(&self, other: &Self) -> bool {
        self.texts == other.texts
    }
}

impl Eq for Written {}

impl Hash for Written {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.texts.hash(state);
    }
}

impl GroupSelectors {
    fn new(texts: Vec<String>) -> Self {
        let bytes = texts.iter().map(String::len).sum();
        let written = (!texts.is_empty()).then(|| Written { texts, parsed: OnceLock::new() });
        Self(written.map(|written| SELECTORS.share(written.into(), bytes)))
    }

    /// The selectors that a caller's groups get if they have none.
    fn of_caller(allowed: &Selectors) -> Result<Self> {
        let allowed = allowed.as_one_list()?;
        Ok(Self::new(allowed.lists().flatten().map(|selector| text_of(selector)).collect()))
    }

    pub fn texts(&self) -> &[String] {
        self.0.as_ref().map_or(&[], |written| &written.texts)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// About what they take with their parsed form.
    pub fn bytes(&self) -> usize {
        let items = |text: &String| 1 + text.matches([',', '|']).count();
        self.texts().iter().map(|text| 3 * text.len() + PARSED_ITEM_BYTES * items(text)).sum()
    }
}

impl Serialize for GroupSelectors {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.texts().serialize(to)
    }
}

impl<'de> Deserialize<'de> for GroupSelectors {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Vec::deserialize(from).map(Self::new)
    }
}

impl Group {
    /// What its rules may read, [uncompiled](Selectors::uncompiled). If an earlier release has stored
    /// more than this one allows, all its rules fail with the error.
    pub fn visible(&self) -> Result<Selectors> {
        let Some(written) = &self.selectors.0 else { return Ok(Selectors::everything()) };
        written.parsed().as_ref().map(|parsed| parsed.uncompiled.clone()).map_err(Error::clone)
    }

    /// The [outline](Selectors::outline) of that, or nothing if the group fails. Rules are compared by it,
    /// since all teams' share the threads that do so, and compiling one team's patterns would stall them.
    pub fn outline(&self) -> Selectors {
        let Some(written) = &self.selectors.0 else { return Selectors::everything() };
        written.parsed().as_ref().map(|parsed| parsed.outline.clone()).unwrap_or_default()
    }

    pub fn is_shown_to(&self, caller: &Confinement, tenant: &Tenant) -> bool {
        let Some(allowed) = caller.visible(tenant) else { return true };
        let is_allowed =
            |text: &String| uncompiled_selector(text).is_ok_and(|parsed| allowed.enclose(&parsed));
        self.sources().is_ok_and(|sources| sources.is_none())
            && match self.visible() {
                Ok(visible) => visible.lies_within(&allowed),
                // Its team must be able to mend it.
                Err(_) => self.selectors.texts().iter().all(is_allowed),
            }
    }
}

/// A caller that is storing groups.
pub struct Claimant {
    caller: Confinement,
    tenant: Tenant,
    selectors: OnceLock<Result<GroupSelectors>>,
}

impl Claimant {
    pub fn new(caller: Confinement, tenant: Tenant) -> Self {
        Self { caller, tenant, selectors: OnceLock::new() }
    }

    /// Gives a group the caller's selectors if it has none, and the labels that its selectors fix, which
    /// an aggregation would drop. Says why, if the caller may not store it.
    pub fn claim(&self, group: &mut Group) -> Result<(), String> {
        if let Some(allowed) = self.caller.visible(&self.tenant) {
            if group.selectors.is_empty() {
                let given = self.selectors.get_or_init(|| GroupSelectors::of_caller(&allowed));
                let refusal = |error| format!("give it selectors within {allowed}, since {error}");
                group.selectors = given.clone().map_err(refusal)?;
            }
            if !group.is_shown_to(&self.caller, &self.tenant) {
                return Err(format!(
                    "its selectors must lie within {allowed}, and it can have no source_tenants"
                ));
            }
        }
        let visible = group.visible().map_err(|error| error.to_string())?;
        for (name, value) in visible.fixed_labels() {
            // An alert's label is a template.
            if name != METRIC_NAME && group.labels.get(name).is_none() && !value.contains("{{") {
                group.labels = group.labels.with(name, value);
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

/// The group that holds or held a rule, as far as that decides who may go on from the rule.
#[derive(Clone, PartialEq)]
pub struct Holder {
    group_id: u64,
    /// [`Stored::revived_ms`], or `None` before that. Any team may use a deleted group's name.
    revived_ms: Option<i64>,
    /// Nothing, if the group fails.
    pub visible: Selectors,
    pub outline: Selectors,
}

impl Holder {
    fn new(key: &GroupKey, revived_ms: Option<i64>, group: &Group) -> Self {
        let visible = group.visible().unwrap_or_default();
        Self { group_id: key.id(), revived_ms, visible, outline: group.outline() }
    }

    pub fn of(stored: &Stored) -> Self {
        Self::new(&stored.key, Some(stored.revived_ms), &stored.group)
    }

    pub fn of_former(stored: &Stored, former: &Former) -> Self {
        let revived_ms = Some(stored.revived_ms).filter(|&millis| millis < former.until_ms);
        Self::new(&stored.key, revived_ms, &former.group)
    }

    /// Of a group that is stored at `now_ms` in place of `old`.
    pub fn of_next(key: &GroupKey, group: &Group, old: Option<&Stored>, now_ms: i64) -> Self {
        let revived_ms = old.filter(|old| !old.is_deleted).map_or(now_ms, |old| old.revived_ms);
        Self::new(key, Some(revived_ms), group)
    }

    /// Whether its rules may go on with the times, series and alerts of another's.
    pub fn may_inherit(&self, from: &Self) -> bool {
        (self.group_id, self.revived_ms) == (from.group_id, from.revived_ms)
            || self.sees_all_of(from)
    }

    pub fn sees_all_of(&self, other: &Self) -> bool {
        other.visible.lies_within(&self.visible)
    }
}

/// Whether a rule may give a series, or an alert, given its compiled selectors.
pub fn may_give(visible: &Selectors, labels: &Labels, is_alert: bool) -> bool {
    let has_fixed = |(name, _)| name == METRIC_NAME || labels.get(name).is_some();
    let is_unclaimed = || {
        visible.fixed_labels().all(has_fixed)
            && visible.lists().all(|list| is_no_other_teams(list, labels))
    };
    !hides_team(&labels.iter(), visible)
        && (visible.has(&labels.iter()) || is_alert && is_unclaimed())
}

/// An alert must fire even if it lacks some labels of a selector. Those that it has must then pass, and
/// tell that selector from each one that it fails. Otherwise `{job="node"}` would admit any alert with no job.
fn is_no_other_teams(selectors: &[Vec<Matcher>], alert: &Labels) -> bool {
    let is_present = |matcher: &&Matcher| alert.get(matcher.name()).is_some();
    let (passed, failed): (Vec<_>, Vec<_>) = selectors.iter().partition(|selector| {
        selector.iter().filter(is_present).all(|matcher| matcher.matches_labels(&alert.iter()))
    });
    passed.iter().any(|passed| {
        let present = || passed.iter().filter(is_present);
        failed.iter().all(|failed| present().any(|matcher| !failed.contains(matcher)))
    })
}
