//! The last samples of series that an opening did not meet, for judging [collisions](super::collisions).
//!
//! An opening reads only the newest files, and so has just a bound on most series' newest times. That
//! does not tell a source that still holds its series from one that has ended, so the files are asked.

use foldhash::HashMap;

use super::{SampleTable, State, collisions::Sender, series::Hot};
use crate::{
    LOOKBACK_MS,
    id::Id,
    is_stale,
    samples::Millis,
    stored::{self, LastSample, unless_lost},
};

pub struct Unmet {
    /// The opening met every sample after this.
    unread_ms: i64,
    searches: HashMap<Id, Search>,
}

struct Search {
    from_ms: i64,
    last: Option<LastSample>,
}

/// Series whose last samples must be read before a part is judged.
#[derive(Default)]
pub struct Wanted {
    ids: Vec<Id>,
    from_ms: Option<i64>,
}

impl Unmet {
    pub fn new(unread_ms: i64) -> Self {
        Self { unread_ms, searches: HashMap::default() }
    }

    pub fn forget(&mut self) {
        self.searches = HashMap::default();
    }
}

impl Wanted {
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }
}

impl State {
    /// A series' last sample, unless it has none, or none that has been read.
    pub fn last_sample(&self, slot: u32) -> Option<LastSample> {
        let hot = self.series.hot(slot);
        if hot.has(Hot::SAMPLED) {
            let is_marker = is_stale(hot.newest_float);
            return Some(LastSample { time_ms: hot.newest_ms(), is_marker });
        }
        self.unmet.searches.get(&self.series.id(slot))?.last
    }

    /// Notes the sources of a row's series that may hold it at the row's time, by samples not yet read.
    pub fn want_last_samples(&self, sender: Sender, time_ms: i64, wanted: &mut Wanted) {
        let from_ms = time_ms.saturating_sub(LOOKBACK_MS);
        if from_ms >= self.unmet.unread_ms || self.rivals(sender).next().is_none() {
            return;
        }
        for slot in self.rivals(sender).chain(sender.slot) {
            let id = self.series.id(slot);
            let search = self.unmet.searches.get(&id);
            let is_known = search.is_some_and(|it| it.last.is_some() || it.from_ms <= from_ms);
            if !is_known && !self.series.hot(slot).has(Hot::SAMPLED) {
                wanted.ids.push(id);
                wanted.from_ms = Some(wanted.from_ms.map_or(from_ms, |known| known.min(from_ms)));
            }
        }
    }
}

impl SampleTable {
    pub(super) async fn read_last_samples(&self, wanted: Wanted) -> treering_core::Result<()> {
        let Wanted { mut ids, from_ms: Some(from_ms) } = wanted else { return Ok(()) };
        ids.sort_unstable();
        ids.dedup();
        let list = self.generations.load().list.clone();
        let window = Millis { first: from_ms, last: i64::MAX };
        let found = unless_lost(stored::last_samples(&self.files, &list, &ids, window).await)?;
        // A file that is missing may have been replaced. If it is lost, only the bound is known.
        if found.is_some() || self.generations.load().list == list {
            let found = found.unwrap_or_default();
            let search = |id| (id, Search { from_ms, last: found.get(&id).copied() });
            self.state.lock().unmet.searches.extend(ids.into_iter().map(search));
        }
        Ok(())
    }
}
