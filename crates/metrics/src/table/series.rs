//! The series that are being written to: all that a writer keeps of them once their labels are
//! flushed. A series that goes idle is forgotten, and gets a new id if it comes back.
//!
//! A series' state lies at its *slot*. Slots are in order of arrival, which is roughly the order in
//! which series are sent again, so a part's states share cache lines. States are in pages, so
//! nothing grows in one large step. A freeze reaches a page only when that is next changed.

use std::sync::Arc;

use arc_swap::ArcSwap;

use super::{
    chunks::Tail,
    directory::{Directory, DirectoryWriter},
    fresh::Fresh,
    kin::Kin,
    limit::{Life, Standing, Tenants},
};
use crate::{id::Id, identity::ShortHash, life::Tick, source::Source};

pub const PAGE_SERIES: usize = 512;

thread_local! {
    static PAGES: Fresh<Page> = const { Fresh::new(Page::new) };
}

/// Gets this thread ready to add so many series.
pub fn prepare_pages(series: usize) {
    PAGES.with(|pages| pages.prepare(series.div_ceil(PAGE_SERIES)));
}

/// What a sample needs of its series.
#[derive(Clone, Copy, Default)]
pub struct Hot {
    /// Of its hash. The map has the prefix.
    pub check: u64,
    /// The series' newest time, above the flags. The series has no later sample.
    newest: i64,
    /// The float at the newest time, if it is [`Hot::HAS_FLOAT`], or a stale marker for a histogram's.
    pub newest_float: f64,
    pub ordinal: u32,
    /// Between the last two times, if it is [`Hot::CONTINUES`].
    pub step_ms: i32,
    /// Read it with [`SeriesSet::tail`], or through [`SeriesSet::hot_mut`].
    pub tail: Tail,
}

impl Hot {
    const FLAG_BITS: u32 = 16;
    /// Before any sample.
    pub const NO_TIME: i64 = i64::MIN >> Self::FLAG_BITS;

    /// The series' newest sample is a float, and is known.
    pub const HAS_FLOAT: u16 = 1;
    /// The series' chain ends in its newest sample, so the next can be coded against that.
    pub const CONTINUES: u16 = 1 << 1;
    /// A write has named it since the last sweep.
    pub const TOUCHED: u16 = 1 << 2;
    /// The series had samples among those that were last frozen.
    pub const WAS_FROZEN: u16 = 1 << 4;
    /// A sample of it is known, so its id is in the log or a file of samples, whatever becomes of
    /// its labels.
    pub const SAMPLED: u16 = 1 << 5;
    /// Another family has its ordinal too, as in format 1.
    pub const SHARES_ORDINAL: u16 = 1 << 6;
    /// The series' labels were in a file that is lost.
    pub const NEEDS_LABELS: u16 = 1 << 7;
    /// The series may only have been seeded, and is counted apart until its next sample.
    pub const AWAITED: u16 = 1 << 8;
    /// The series is awaited, and had a sample in the epoch before.
    pub const EXPECTED: u16 = 1 << 9;
    /// The set has had another variant of it.
    pub const HAS_VARIANTS: u16 = 1 << 3;
    /// One of its [`Kin`] has its place under the limit.
    pub const SUPERSEDED: u16 = 1 << 10;

    #[inline]
    pub fn newest_ms(&self) -> i64 {
        self.newest >> Self::FLAG_BITS
    }

    #[inline]
    pub fn set_newest_ms(&mut self, time_ms: i64) {
        self.newest = time_ms.max(Self::NO_TIME) << Self::FLAG_BITS | i64::from(self.newest as u16);
    }

    #[inline]
    pub fn has(&self, flag: u16) -> bool {
        self.newest as u16 & flag != 0
    }

    #[inline]
    pub fn set(&mut self, flags: u16, is_set: bool) {
        self.newest = self.newest & !i64::from(flags) | (i64::from(flags) * i64::from(is_set));
    }

    /// Tells whether a float at this time needs nothing but to be appended, as nearly all do.
    #[inline]
    pub fn goes_on_at(&self, time_ms: i64) -> bool {
        const USUAL: u16 = Hot::CONTINUES | Hot::SAMPLED;
        const UNUSUAL: u16 = Hot::SHARES_ORDINAL | Hot::AWAITED | Hot::HAS_VARIANTS;
        (self.newest as u16 & (USUAL | UNUSUAL) == USUAL)
            & (time_ms > self.newest_ms())
            & Tick::is_shared_by(time_ms, self.newest_ms())
    }

    #[inline]
    fn standing(&self) -> Standing {
        match (self.has(Self::AWAITED), self.has(Self::EXPECTED)) {
            _ if self.has(Self::SUPERSEDED) => Standing::Superseded,
            (false, _) => Standing::Sampled,
            (true, true) => Standing::Expected,
            (true, false) => Standing::Silent,
        }
    }

    /// Whether this is the series' newest sample again. Senders keep one request in flight for a
    /// series, so nearly every retry is, and needs no look-up.
    #[inline]
    pub fn is_newest(&self, time_ms: i64, value: f64) -> bool {
        time_ms == self.newest_ms()
            && self.has(Self::HAS_FLOAT)
            && value.to_bits() == self.newest_float.to_bits()
    }
}

/// The rest, which few samples need.
#[derive(Clone, Copy)]
pub struct Cold {
    pub family: u32,
    pub group: u32,
    /// No sample is earlier.
    pub first: Tick,
    /// The series has been active from then until its newest sample, and so counts against its tenant's limit.
    pub since: Tick,
    pub tenant: u32,
}

impl Cold {
    /// The tenant of a slot that only holds orphans.
    pub const NO_TENANT: u32 = u32::MAX;
}

struct Page {
    hot: [Hot; PAGE_SERIES],
    cold: [Cold; PAGE_SERIES],
    /// Only a page with a relabelled series has them.
    sources: Option<Box<[Source; PAGE_SERIES]>>,
}

impl Page {
    fn new() -> Box<Self> {
        let cold = Cold { family: 0, group: 0, first: Tick(0), since: Tick(0), tenant: 0 };
        Box::new(Self {
            hot: [Hot::default(); PAGE_SERIES],
            cold: [cold; PAGE_SERIES],
            sources: None,
        })
    }

    /// Ends every chain, as each of some freezes would have.
    #[cold]
    fn catch_up(&mut self, freezes: u64) {
        for hot in &mut self.hot {
            let tail = std::mem::take(&mut hot.tail);
            hot.set(Hot::WAS_FROZEN, freezes == 1 && tail.is_started());
            hot.set(Hot::CONTINUES, false);
        }
    }
}

pub struct SeriesSet {
    directory: DirectoryWriter,
    /// Each with how many freezes it has had.
    pages: Vec<(Box<Page>, u64)>,
    pages_with_sources: usize,
    freezes: u64,
    count: usize,
    pub kin: Kin,
}

impl SeriesSet {
    /// An empty set that is about to be given this many series.
    pub fn with_room(count: usize) -> Self {
        Self {
            directory: DirectoryWriter::with_room(count),
            pages: Default::default(),
            pages_with_sources: 0,
            freezes: 0,
            count: 0,
            kin: Default::default(),
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn memory_bytes(&self) -> usize {
        let map = self.directory.memory_bytes();
        let sources = self.pages_with_sources * size_of::<[Source; PAGE_SERIES]>();
        map + self.pages.len() * size_of::<Page>() + sources + self.kin.memory_bytes()
    }

    /// Ends every series' chain.
    pub fn freeze(&mut self) {
        self.freezes += 1;
    }

    /// A series' chain in the active generation.
    #[inline]
    pub fn tail(&self, slot: u32) -> Tail {
        let is_current = self.pages[slot as usize / PAGE_SERIES].1 == self.freezes;
        if is_current { self.hot(slot).tail } else { Tail::default() }
    }

    /// A series' state, whose tail, [`Hot::CONTINUES`] and [`Hot::WAS_FROZEN`] may be from before a freeze.
    #[inline]
    pub fn hot(&self, slot: u32) -> &Hot {
        &self.pages[slot as usize / PAGE_SERIES].0.hot[slot as usize % PAGE_SERIES]
    }

    #[inline]
    pub fn hot_mut(&mut self, slot: u32) -> &mut Hot {
        let (page, freezes) = &mut self.pages[slot as usize / PAGE_SERIES];
        if *freezes != self.freezes {
            page.catch_up(self.freezes - std::mem::replace(freezes, self.freezes));
        }
        &mut page.hot[slot as usize % PAGE_SERIES]
    }

    #[inline]
    pub fn cold(&self, slot: u32) -> &Cold {
        &self.pages[slot as usize / PAGE_SERIES].0.cold[slot as usize % PAGE_SERIES]
    }

    #[inline]
    pub fn cold_mut(&mut self, slot: u32) -> &mut Cold {
        &mut self.pages[slot as usize / PAGE_SERIES].0.cold[slot as usize % PAGE_SERIES]
    }

    #[inline]
    pub fn source(&self, slot: u32) -> Source {
        let sources = self.pages[slot as usize / PAGE_SERIES].0.sources.as_ref();
        sources.map_or(Source::AS_SENT, |sources| sources[slot as usize % PAGE_SERIES])
    }

    #[inline]
    pub fn set_source(&mut self, slot: u32, source: Source) {
        if source != self.source(slot) {
            let sources = &mut self.pages[slot as usize / PAGE_SERIES].0.sources;
            self.pages_with_sources += usize::from(sources.is_none());
            let sources = sources.get_or_insert_with(|| Box::new([Source::AS_SENT; PAGE_SERIES]));
            sources[slot as usize % PAGE_SERIES] = source;
        }
    }

    #[inline]
    pub fn id(&self, slot: u32) -> Id {
        let Cold { family, group, .. } = *self.cold(slot);
        Id { family, group, ordinal: self.hot(slot).ordinal }
    }

    /// Adds a series to its tenant's count with 1, or takes it out with -1. It must be out while its
    /// [`Cold::since`], its newest tick or its standing changes.
    pub fn count_in(&self, tenants: &mut Tenants, slot: u32, change: i64) {
        let tenant = self.cold(slot).tenant;
        if tenant != Cold::NO_TENANT {
            tenants.count(
                tenant,
                self.hot(slot).standing(),
                (self.life(slot), self.id(slot).names()),
                change,
            );
        }
    }

    #[inline]
    pub fn life(&self, slot: u32) -> Life {
        let first = self.cold(slot).since;
        Life { first, newest: Tick::of(self.hot(slot).newest_ms()).max(first) }
    }

    #[inline]
    pub fn directory(&self) -> &Directory {
        self.directory.current()
    }

    /// For threads that do not hold the set.
    pub fn shared_directory(&self) -> Arc<ArcSwap<Directory>> {
        self.directory.shared()
    }

    /// The slots of the series whose hashes have this prefix.
    #[inline]
    pub fn candidates(&self, prefix: u32) -> impl Iterator<Item = u32> {
        self.directory().candidates(prefix)
    }

    #[inline]
    pub fn find(&self, hash: ShortHash) -> Option<u32> {
        self.candidates(hash.prefix).find(|&slot| self.hot(slot).check == hash.check)
    }

    /// The slots of a series' other variants.
    #[inline]
    pub fn variants(&self, hash: ShortHash) -> impl Iterator<Item = u32> {
        let difference = move |slot| self.hot(slot).check ^ hash.check;
        self.candidates(hash.prefix).filter(move |&slot| (1..1 << 32).contains(&difference(slot)))
    }

    /// Adds a series that has had no sample, and returns its slot.
    #[inline]
    pub fn push(&mut self, hash: ShortHash, id: Id, first_ms: i64, tenant: u32) -> u32 {
        let slot = self.new_slot();
        let shares_prefix = self.directory.insert(hash.prefix, slot);
        self.fill(slot, hash, id, first_ms, tenant);
        if shares_prefix {
            self.note_variants(slot, hash);
        }
        slot
    }

    /// Adds a slot that no hash leads to.
    pub fn push_orphan(&mut self, id: Id) -> u32 {
        let slot = self.new_slot();
        self.reset(slot, ShortHash::default(), id, i64::MIN, Cold::NO_TENANT);
        self.set_source(slot, Source::AS_SENT);
        slot
    }

    #[inline]
    fn new_slot(&mut self) -> u32 {
        if self.count.is_multiple_of(PAGE_SERIES) {
            let page = PAGES.with(Fresh::take);
            self.directory.add_page(&page.hot);
            self.pages.push((page, self.freezes));
        }
        self.count += 1;
        self.directory.set_slot_count(self.count);
        self.count as u32 - 1
    }

    /// Gives a slot to a series with the same prefix.
    pub fn reset(&mut self, slot: u32, hash: ShortHash, id: Id, first_ms: i64, tenant: u32) {
        self.fill(slot, hash, id, first_ms, tenant);
        self.note_variants(slot, hash);
    }

    #[inline]
    fn fill(&mut self, slot: u32, hash: ShortHash, id: Id, first_ms: i64, tenant: u32) {
        let Id { family, group, ordinal } = id;
        let first = Tick::of(first_ms);
        *self.cold_mut(slot) = Cold { family, group, first, since: first, tenant };
        *self.hot_mut(slot) = Hot { check: hash.check, ordinal, ..Hot::default() };
        self.hot_mut(slot).set_newest_ms(Hot::NO_TIME);
    }

    fn note_variants(&mut self, slot: u32, hash: ShortHash) {
        for other in Vec::from_iter(self.variants(hash)) {
            self.hot_mut(other).set(Hot::HAS_VARIANTS, true);
            self.hot_mut(slot).set(Hot::HAS_VARIANTS, true);
            [slot, other].into_iter().for_each(|relative| self.kin.add(hash.shared(), relative));
        }
    }

    /// Notes what a query shows for a series that a rule records.
    pub fn note_recorded(&mut self, slot: u32, shown: ShortHash) {
        self.find(shown)
            .into_iter()
            .chain([slot])
            .for_each(|relative| self.kin.add(shown.shared(), relative));
    }

    /// The slots that would be the kin of a new series.
    pub fn relatives(&self, hash: ShortHash, shown: Option<ShortHash>) -> Vec<u32> {
        let mut all = match shown {
            Some(shown) => Vec::from_iter(self.find(shown)),
            None => Vec::from_iter(self.variants(hash)),
        };
        if shown.is_some() || !all.is_empty() {
            all.extend(self.kin.slots(shown.unwrap_or(hash).shared()));
            all.sort_unstable();
            all.dedup();
        }
        all
    }

    /// Drops the series that `keep` rejects, and closes the gaps. If there were any, returns each
    /// old slot's new one.
    pub fn retain(
        &mut self,
        mut keep: impl FnMut(&mut Self, u32) -> bool,
    ) -> Option<Vec<Option<u32>>> {
        let mut moved = Vec::new();
        let mut kept = 0;
        for slot in 0..self.count as u32 {
            let is_kept = keep(self, slot);
            if is_kept && kept < slot {
                *self.hot_mut(kept) = *self.hot_mut(slot);
                *self.cold_mut(kept) = *self.cold(slot);
                self.set_source(kept, self.source(slot));
            }
            if !is_kept && kept == slot {
                moved.reserve_exact(self.count);
                moved.extend((0..slot).map(Some));
            }
            if !is_kept || kept < slot {
                moved.push(is_kept.then_some(kept));
            }
            kept += u32::from(is_kept);
        }
        if kept as usize == self.count {
            return None;
        }
        self.count = kept as usize;
        self.kin.renumber(&moved);
        self.pages.truncate(self.count.div_ceil(PAGE_SERIES));
        self.pages_with_sources =
            self.pages.iter().filter(|(page, _)| page.sources.is_some()).count();
        let pages = self.pages.iter().map(|(page, _)| &page.hot);
        self.directory.renumber(&moved, pages, self.count);
        Some(moved)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::chunks::ChunkWriter, *};

    #[test]
    fn a_page_that_missed_freezes_is_as_if_it_had_them() {
        for freezes in 0..3 {
            let mut set = SeriesSet::with_room(0);
            let slot = set.push(ShortHash::default(), Id::MIN, 0, 0);
            set.hot_mut(slot).tail = ChunkWriter::new(0).start(Id::MIN);
            set.hot_mut(slot).set(Hot::CONTINUES, true);
            (0..freezes).for_each(|_| set.freeze());
            assert_eq!(set.tail(slot).is_started(), freezes == 0);
            let hot = *set.hot_mut(slot);
            assert_eq!(hot.tail.is_started(), freezes == 0);
            assert_eq!(hot.has(Hot::CONTINUES), freezes == 0);
            assert_eq!(hot.has(Hot::WAS_FROZEN), freezes == 1);
        }
    }

    #[test]
    fn every_series_is_found_as_the_set_grows_and_shrinks() {
        // Every eighth shares its prefix with the one before.
        let hash = |n: u32| ShortHash {
            prefix: (n - u32::from(n % 8 == 7)).wrapping_mul(0x9e37_79b9),
            check: u64::from(n) << 32,
        };
        let mut set = SeriesSet::with_room(0);
        for ordinal in 0..100_000 {
            set.push(hash(ordinal), Id { ordinal, ..Id::MIN }, 0, 0);
        }
        assert!(set.memory_bytes() < 76 * set.count());
        for divisor in [1, 3, 3000] {
            set.retain(|set, slot| set.hot(slot).ordinal % divisor == 0);
            for ordinal in 0..100_000 {
                let found = set.find(hash(ordinal)).map(|slot| set.id(slot).ordinal);
                assert_eq!(found, Some(ordinal).filter(|n| n % divisor == 0));
            }
        }
        assert!(set.memory_bytes() < 40_000);
    }
}
