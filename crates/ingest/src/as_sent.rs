//! Turns lines that a query returned back into what their sender most likely pushed.
//!
//! A gateway adds a level and a service, and a query renames metadata that clashes with a label. A copy
//! that had been through both twice would not show as its source does.

use std::collections::BTreeMap;

use treering_core::{CLASH_SUFFIX, SERVICE_NAME};
pub use treering_logs::OBSERVED;
use treering_logs::{OFFSET, POSITIONS};

use crate::{
    label_set::{Clash, LabelSet},
    level,
    lines::service_of,
};

type Labels = BTreeMap<String, String>;

fn set_of(labels: &Labels, left_out: &str) -> LabelSet {
    let mut set = LabelSet::default();
    labels
        .iter()
        .filter(|label| label.0 != left_out)
        .for_each(|(name, value)| set.push(name, value));
    set.pack(Clash::RenameInOrder);
    set
}

/// Whether it depends on its request if a line with this metadata is known by a position.
pub fn has_bare_offset(shown: &Labels) -> bool {
    shown.contains_key(OFFSET) && !POSITIONS.iter().any(|&name| shown.contains_key(name))
}

/// Without a service that a gateway would add anyway, unless that is its only label.
pub fn stream(shown: &Labels) -> Labels {
    let set = set_of(shown, "");
    let mut sent = shown.clone();
    sent.retain(|name, value| name != SERVICE_NAME || value != service_of(&set));
    if sent.is_empty() { shown.clone() } else { sent }
}

/// With the names that clash with the stream's, and without a level that a gateway would add anyway.
pub fn metadata(stream: &Labels, line: &str, shown: &Labels) -> Labels {
    let unrenamed = |(name, value): (&String, &String)| {
        let is_clash =
            |stem_name: &&str| stream.contains_key(*stem_name) && !shown.contains_key(*stem_name);
        let sent = name.strip_suffix(CLASH_SUFFIX).filter(is_clash).unwrap_or(name);
        (sent.to_owned(), value.clone())
    };
    let mut sent = Labels::from_iter(shown.iter().map(unrenamed));
    let stream = set_of(stream, "");
    let given = sent.get(level::LABEL);
    let mut others = set_of(&sent, level::LABEL);
    let given = given.map(String::as_str);
    // The line may be dated before an upgrade of the target, where older rules apply.
    let earlier = level::format_2::of_labels(&stream);
    let is_given = |rules| level::detect(rules, level::of_labels(&stream), &others, line) == given;
    if [&level::RULES, &level::VERSION_5].into_iter().all(is_given)
        && level::version_4::detect(earlier, &others, line) == given
    {
        level::format_2::add(&mut others, earlier, line);
        if others.get(level::LABEL) == given {
            sent.remove(level::LABEL);
        }
    }
    sent
}
