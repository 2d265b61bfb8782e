//! Which of a series' labels only tell the members of an HA pair apart.
//!
//! `__replica__` always does. Any other is named by the series itself, in a label that the gateway
//! adds. So a series' key follows from its stored labels alone, and changing the setting can
//! neither move nor hide what is already stored.

use treering_core::{Labels, LabelsRef, Matcher, Selectors};

pub const REPLICA_LABEL: &str = "__replica__";
/// Lists a series' other replica labels, with commas between.
pub const REPLICA_LIST_LABEL: &str = "__replica_labels__";

/// The labels that a series' key and its merged form leave out.
#[derive(Clone, Copy, Default)]
pub struct ReplicaLabels<'a>(&'a str);

impl<'a> ReplicaLabels<'a> {
    /// From the series' value of [`REPLICA_LIST_LABEL`], which is empty if it has none.
    pub fn of(list: &'a str) -> Self {
        Self(list)
    }

    pub fn contains(self, name: &str) -> bool {
        matches!(name, REPLICA_LABEL | REPLICA_LIST_LABEL)
            || self.0.split_terminator(',').any(|listed| listed == name)
    }

    /// A selector that names one sees the replicas apart.
    pub fn are_named_in(self, matchers: &[Matcher]) -> bool {
        matchers.iter().any(|matcher| self.contains(matcher.name()))
    }
}

/// Whether a series lists a label that a team's selectors test. Queries would drop that, and show the
/// series as a replica of another team's.
pub fn hides_team(labels: &LabelsRef<'_>, team: &Selectors) -> bool {
    labels.get(REPLICA_LIST_LABEL).is_some_and(|list| list.split(',').any(|name| team.tests(name)))
}

/// Writes `labels` to `out` with a list of those `names` that it has. Returns false, and leaves
/// `out` in no known state, if it has none or has a list already.
pub fn list_replica_labels(labels: &LabelsRef<'_>, names: &[String], out: &mut String) -> bool {
    let mut list = String::new();
    let mut rest = labels.clone();
    let mut place = 0;
    while let Some((name, _)) = rest.next() {
        if name == REPLICA_LIST_LABEL {
            return false;
        } else if name < REPLICA_LIST_LABEL {
            place = labels.packed().len() - rest.packed().len();
        }
        if name != REPLICA_LABEL && names.iter().any(|listed| listed == name) {
            list.extend([if list.is_empty() { "" } else { "," }, name]);
        }
    }
    if list.is_empty() {
        return false;
    }
    labels.packed()[..place].clone_into(out);
    Labels::pack(out, REPLICA_LIST_LABEL, &list);
    out.push_str(&labels.packed()[place..]);
    true
}
