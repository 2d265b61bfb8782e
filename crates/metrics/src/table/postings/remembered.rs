//! Keeps what selectors have matched. Rows are only added, so the next search looks only at the new ones.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashSet;
use treering_core::{
    KeySet, Matcher,
    budget::{Lock, give_way},
};

use super::{NONE, Postings};
use crate::id::Id;

/// In an incident, rules ask for the same few large services many times a second.
const MOST_SELECTORS: usize = 32;
/// Each tenant has look-ups of its own, and their witnesses are few.
const MOST_LOOK_UPS: usize = 1024;
/// A selector that looks at fewer rows is not worth remembering.
const REMEMBERED_FROM_ROWS: usize = 512;
const RECENT_PAIRS: usize = 1024;
const TURN_ROWS: usize = 4096;

/// Series in rising order of id, each with the place of its row.
pub type Selected = Arc<[(Id, u32)]>;

/// Each list has the last used first. Only readers take their locks.
#[derive(Default)]
pub(super) struct Remembered {
    selectors: Lock<VecDeque<Matches>>,
    look_ups: Lock<VecDeque<Matches>>,
}

/// A selector's matches among the rows before some place.
struct Matches {
    tenant: String,
    matchers: Vec<Matcher>,
    ids: KeySet,
    /// The label whose values a look-up lists.
    label: Option<String>,
    end: u32,
    selected: Selected,
}

#[derive(Clone, Copy)]
enum Kept<'a> {
    All,
    Witnesses(Option<&'a str>),
}

impl Postings {
    /// A tenant's series that are in the families of some ids and pass every matcher.
    pub async fn select(&self, selector: (&str, &[Matcher], &KeySet)) -> Selected {
        self.recall(selector, Kept::All).await
    }

    /// Of those series, the oldest with each value of `label`, or without one, with each label's name.
    pub async fn witnesses(
        &self,
        selector: (&str, &[Matcher], &KeySet),
        label: Option<&str>,
    ) -> Selected {
        self.recall(selector, Kept::Witnesses(label)).await
    }

    async fn recall(&self, selector: (&str, &[Matcher], &KeySet), kept: Kept<'_>) -> Selected {
        let (tenant, matchers, ids) = selector;
        let (list, most, label) = match kept {
            Kept::All => (&self.remembered.selectors, MOST_SELECTORS, None),
            Kept::Witnesses(label) => (&self.remembered.look_ups, MOST_LOOK_UPS, label),
        };
        let is_same = |known: &Matches| {
            known.tenant == tenant
                && known.ids == *ids
                && known.matchers == matchers
                && known.label.as_deref() == label
        };
        let known = list
            .lock()
            .iter()
            .find(|known| is_same(known))
            .map(|known| (known.end, known.selected.clone()));
        let (start, mut selected) = known.unwrap_or_default();
        let end = self.end();
        if start == end {
            return selected;
        }
        let (mut found, looked_at) = self.select_among(start..end, selector, None).await;
        if let Kept::Witnesses(label) = kept
            && !found.is_empty()
        {
            found = self.new_witnesses(&selected, found, label).await;
        }
        if !found.is_empty() {
            found.sort_unstable();
            selected = itertools::merge(selected.iter().copied(), found).collect();
        }
        if start > 0 || looked_at >= REMEMBERED_FROM_ROWS {
            let mut all = list.lock();
            all.retain(|known| !is_same(known));
            all.push_front(Matches {
                tenant: tenant.into(),
                matchers: matchers.to_vec(),
                ids: ids.clone(),
                label: label.map(String::from),
                end,
                selected: selected.clone(),
            });
            // Together they take at most half of what the rows do.
            let mut words = 0;
            let fitting = all.iter().take(most).take_while(|known| {
                words += (size_of::<Matches>() + size_of_val(&*known.selected)) / 4;
                words <= end as usize / 2
            });
            let count = fitting.count();
            all.truncate(count);
        }
        selected
    }

    /// Those of `found` that have a value of `label`, or else a name, which no older one has, nor any of the `known`.
    async fn new_witnesses(
        &self,
        known: &[(Id, u32)],
        mut found: Vec<(Id, u32)>,
        label: Option<&str>,
    ) -> Vec<(Id, u32)> {
        let mut texts = HashSet::default();
        // Neighbouring rows share most of their pairs, whose text then need not be read.
        let mut recent = vec![NONE; RECENT_PAIRS];
        let mut adds_a_text = |place: u32| {
            let mut is_new = false;
            // The first is the tenant.
            for pair in self.row(place).pairs().skip(1) {
                if std::mem::replace(&mut recent[pair as usize % RECENT_PAIRS], pair) != pair {
                    let (name, value) = self.pair(pair).label();
                    is_new |= match label {
                        Some(label) => name == label && texts.insert(value),
                        None => texts.insert(name),
                    };
                }
            }
            is_new
        };
        for some in known.chunks(TURN_ROWS) {
            some.iter().for_each(|&(_, place)| _ = adds_a_text(place));
            give_way().await;
        }
        found.sort_by_key(|&(_, place)| place);
        let mut witnesses = Vec::new();
        for some in found.chunks(TURN_ROWS) {
            witnesses.extend(some.iter().filter(|&&(_, place)| adds_a_text(place)));
            give_way().await;
        }
        witnesses
    }
}
