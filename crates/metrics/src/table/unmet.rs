//! The last samples of series that an opening did not meet, for judging [collisions](super::collisions).
//!
//! An opening reads only the newest files, and so has just a bound on most series' newest times. That
//! does not tell a source that still holds its series from one that has ended, so the files are asked.

use foldhash::HashMap;

use super::{SampleTable, State, collisions::Sender, series::Hot, survey::Survey};
use crate::{
    LOOKBACK_MS,
    id::Id,
    is_stale,
    row::Sample,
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
    met_lost_file: bool,
}

/// Series whose last samples must be read before a part is judged.
#[derive(Default)]
pub struct Wanted {
    /// Each with its slot.
    series: Vec<(Id, u32)>,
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
        self.series.is_empty()
    }
}

impl State {
    /// Whether a series' newest time is that of a sample. One that is no later than the opening's bound leaves it a bound.
    fn is_met(&self, slot: u32) -> bool {
        let hot = self.series.hot(slot);
        hot.has(Hot::SAMPLED) && hot.newest_ms() != self.unmet.unread_ms
    }

    /// A series' last sample, unless it has none, or none that has been read.
    pub fn last_sample(&self, slot: u32) -> Option<LastSample> {
        if self.is_met(slot) {
            let hot = self.series.hot(slot);
            let is_marker = is_stale(hot.newest_float);
            return Some(LastSample { time_ms: hot.newest_ms(), is_marker });
        }
        self.unmet.searches.get(&self.series.id(slot))?.last
    }

    /// Whether the files have shown that a series has no sample from a time on, whatever its bound says.
    pub fn is_silent_from(&self, slot: u32, time_ms: i64) -> bool {
        let search = self.unmet.searches.get(&self.series.id(slot));
        search.is_some_and(|it| it.last.is_none() && !it.met_lost_file && it.from_ms <= time_ms)
    }

    /// Keeps a series' search up to date with a sample that is being stored.
    #[inline]
    pub fn note_unmet(&mut self, slot: u32, time_ms: i64, sample: &Sample) {
        if time_ms <= self.unmet.unread_ms
            && let Some(search) = self.unmet.searches.get_mut(&self.series.id(slot))
        {
            search.last =
                search.last.max(Some(LastSample { time_ms, is_marker: sample.is_stale() }));
        }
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
            if !is_known && !self.is_met(slot) {
                wanted.series.push((id, slot));
                wanted.from_ms = Some(wanted.from_ms.map_or(from_ms, |known| known.min(from_ms)));
            }
        }
    }
}

impl SampleTable {
    /// Learns nothing if the files or the slots change meanwhile, and the next survey then asks again.
    pub(super) async fn read_last_samples(&self, survey: Survey) -> treering_core::Result<()> {
        let Wanted { mut series, from_ms: Some(from_ms) } = survey.unmet else { return Ok(()) };
        series.sort_unstable();
        series.dedup();
        let ids = Vec::from_iter(series.iter().map(|&(id, _)| id));
        let list = self.generations.load().list.clone();
        let window = Millis { first: from_ms, last: i64::MAX };
        let found = unless_lost(stored::last_samples(&self.files, &list, &ids, window).await)?;

        let mut state = self.state.lock();
        let generations = self.generations.load();
        if generations.list != list || state.ending.sweeps != survey.sweeps {
            return Ok(());
        }
        for (id, slot) in series {
            let flushed = found.as_ref().and_then(|found| found.get(&id).copied());
            let unflushed = state.unflushed_samples(slot, |ms| ms >= from_ms, &generations).pop();
            let unflushed = unflushed
                .map(|(time_ms, sample)| LastSample { time_ms, is_marker: sample.is_stale() });
            let last = flushed.max(unflushed);
            state
                .unmet
                .searches
                .insert(id, Search { from_ms, last, met_lost_file: found.is_none() });
        }
        Ok(())
    }
}
