//! The labels of series that are in no file yet, with an index of them.
//!
//! Each distinct label is kept once, and links the series that have it, newest first. A selector
//! follows the links of its rarest label. As with samples, one thread appends and readers take no
//! lock. A series shows here before its record is durable, which is harmless: no query or listing
//! shows a series without a sample.

use std::sync::{
    Arc,
    atomic::{AtomicU32, AtomicUsize, Ordering},
};

use treering_core::{Key, KeySet, Labels, LabelsRef, MatchOp, Matcher};
use xxhash_rust::xxh3::xxh3_64;

use super::index::{Entries, Index, IndexWriter, Probe};
use crate::{id::Id, identity::series_id};

const NONE: u32 = u32::MAX;
/// What an entry of a list and an allocation take beyond their content.
const OVERHEAD_BYTES: usize = 16;

/// A name and value, which links series. Or a name alone, which links the pairs that have it.
struct Pair {
    packed: Box<str>,
    last: AtomicU32,
    count: AtomicU32,
    /// The pair before it with the same name.
    previous: u32,
}

impl Pair {
    fn label(&self) -> (&str, &str) {
        LabelsRef::from_packed(&self.packed).next().unwrap_or_default()
    }

    fn count(&self) -> usize {
        self.count.load(Ordering::Relaxed) as usize
    }

    fn link(&self, last: u32) {
        self.count.store(self.count.load(Ordering::Relaxed) + 1, Ordering::Relaxed);
        self.last.store(last, Ordering::Release);
    }
}

pub struct NewSeries {
    pub id: Id,
    /// Its place among the new series.
    pub number: u32,
    /// The time of its first sample.
    pub first_ms: i64,
    /// Each of its pairs, with the series before it that has that pair.
    labels: Box<[(u32, u32)]>,
}

#[derive(Default)]
pub struct Postings {
    series: boxcar::Vec<NewSeries>,
    pairs: boxcar::Vec<Pair>,
    index: Index,
    bytes: AtomicUsize,
}

fn probe(packed: &str) -> Probe {
    let hash = xxh3_64(packed.as_bytes());
    Probe { start: hash as u32, step: (hash >> 32) as u32 }
}

/// A packed label without its value, which no whole label is spelt like.
fn bare_name(name: &str) -> String {
    let mut packed = String::new();
    Labels::pack(&mut packed, name, "");
    packed.pop();
    packed
}

impl Postings {
    pub fn is_empty(&self) -> bool {
        self.series.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.load(Ordering::Relaxed) + self.index.memory_bytes()
    }

    pub fn all(&self) -> impl Iterator<Item = &NewSeries> {
        self.series.iter().map(|(_, series)| series)
    }

    /// Replaces `out` with a series' stored form.
    #[inline]
    pub fn stored(&self, series: &NewSeries, out: &mut String) {
        out.clear();
        series.labels.iter().for_each(|&(pair, _)| out.push_str(&self.pair(pair).packed));
    }

    pub fn get(&self, number: u32) -> &NewSeries {
        &self.series[number as usize]
    }

    #[inline]
    fn pair(&self, number: u32) -> &Pair {
        &self.pairs[number as usize]
    }

    #[inline]
    fn find(&self, entries: &Entries, packed: &str) -> Option<u32> {
        entries.candidates(probe(packed)).find(|&number| *self.pair(number).packed == *packed)
    }

    /// A tenant's series that are in the families of `ids` and pass every matcher, in no order.
    pub fn select(&self, tenant: &str, matchers: &[Matcher], ids: &KeySet) -> Vec<&NewSeries> {
        let mut lists = self.needed_pairs(tenant, matchers);
        let size =
            |list: &Vec<u32>| list.iter().map(|&pair| self.pair(pair).count()).sum::<usize>();
        lists.sort_by_cached_key(size);
        let (mut found, mut stored) = (Vec::new(), String::new());
        let is_exact = lists.len() > matchers.len();
        for series in lists[0].iter().flat_map(|&pair| self.series_with(pair)) {
            let has_one_of = |list: &Vec<u32>| {
                series.labels.iter().any(|(pair, _)| list.binary_search(pair).is_ok())
            };
            if !ids.contains(Key(series_id(series.id.family, 0)))
                || !lists[1..].iter().all(has_one_of)
            {
                continue;
            }
            if !is_exact {
                self.stored(series, &mut stored);
                let labels = LabelsRef::from_packed(crate::identity::unpack_stored(&stored).1);
                if !matchers.iter().all(|matcher| matcher.matches_labels(&labels)) {
                    continue;
                }
            }
            found.push(series);
        }
        found
    }

    /// Sorted lists of pairs, of each of which a match has one: the tenant, and one list for each
    /// matcher that needs its label, unless testing the label's values costs more than it saves.
    fn needed_pairs(&self, tenant: &str, matchers: &[Matcher]) -> Vec<Vec<u32>> {
        let (entries, mut packed) = (self.index.entries(), String::new());
        let mut find = |name: &str, value: &str| {
            packed.clear();
            Labels::pack(&mut packed, name, value);
            self.find(&entries, &packed)
        };
        let (mut lists, mut patterns) = (vec![Vec::from_iter(find("", tenant))], Vec::new());
        for matcher in matchers.iter().filter(|own| !own.matches("") && !own.name().is_empty()) {
            match matcher
                .literals()
                .filter(|_| matches!(matcher.op(), MatchOp::Equal | MatchOp::Regex))
            {
                Some(values) => {
                    lists.push(values.iter().filter_map(|v| find(matcher.name(), v)).collect());
                }
                None => patterns.push(matcher),
            }
        }
        for matcher in patterns {
            let Some(name) = self.find(&entries, &bare_name(matcher.name())) else {
                return vec![Vec::new()];
            };
            let size = |list: &Vec<u32>| list.iter().map(|&pair| self.pair(pair).count()).sum();
            if lists.iter().map(size).all(|series: usize| self.pair(name).count() <= series) {
                let values = chain(self.pair(name).last.load(Ordering::Acquire), |pair| {
                    self.pair(pair).previous
                });
                lists.push(
                    values.filter(|&own| matcher.matches(self.pair(own).label().1)).collect(),
                );
            }
        }
        lists.iter_mut().for_each(|list| list.sort_unstable());
        lists
    }

    fn series_with(&self, pair: u32) -> impl Iterator<Item = &NewSeries> {
        let previous = move |series: u32| {
            let mut labels = self.series[series as usize].labels.iter();
            labels.find(|label| label.0 == pair).map_or(NONE, |label| label.1)
        };
        let last = self.pair(pair).last.load(Ordering::Acquire);
        chain(last, previous).map(|series| &self.series[series as usize])
    }
}

fn chain(last: u32, previous: impl Fn(u32) -> u32) -> impl Iterator<Item = u32> {
    let some = |number| Some(number).filter(|&number| number != NONE);
    std::iter::successors(some(last), move |&number| some(previous(number)))
}

#[derive(Default)]
pub struct PostingsWriter {
    pub postings: Arc<Postings>,
    index: IndexWriter,
    /// The pairs of the last series, most of which the next one has too.
    recent: Vec<u32>,
}

impl PostingsWriter {
    /// Adds a series in stored form.
    pub fn add(&mut self, id: Id, first_ms: i64, stored: &str) {
        let (mut rest, mut count) = (LabelsRef::from_packed(stored), 0);
        while let (before, Some((name, _))) = (rest.packed(), rest.next()) {
            let packed = &before[..before.len() - rest.packed().len()];
            let recent = self.recent.get(count).copied();
            let pair = recent.filter(|&pair| *self.postings.pair(pair).packed == *packed);
            let pair = pair.unwrap_or_else(|| self.intern(name, packed));
            match self.recent.get_mut(count) {
                Some(recent) => *recent = pair,
                None => self.recent.push(pair),
            }
            count += 1;
        }
        let (postings, pairs) = (&*self.postings, &self.recent[..count]);
        let link = |&pair: &u32| (pair, postings.pair(pair).last.load(Ordering::Relaxed));
        let number = postings.series.count() as u32;
        let series = NewSeries { id, number, first_ms, labels: pairs.iter().map(link).collect() };
        let bytes = size_of::<NewSeries>() + size_of_val(&*series.labels) + OVERHEAD_BYTES;
        let number = postings.series.push(series) as u32;
        pairs.iter().for_each(|&pair| postings.pair(pair).link(number));
        postings.bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    fn intern(&mut self, name: &str, packed: &str) -> u32 {
        if let Some(known) = self.postings.find(&self.index.entries, packed) {
            return known;
        }
        let bare = bare_name(name);
        let known = self.postings.find(&self.index.entries, &bare);
        let name = known.unwrap_or_else(|| self.push(&bare, NONE));
        let pair = self.push(packed, self.postings.pair(name).last.load(Ordering::Relaxed));
        self.postings.pair(name).link(pair);
        pair
    }

    fn push(&mut self, packed: &str, previous: u32) -> u32 {
        let postings = &*self.postings;
        let pair = Pair { packed: packed.into(), last: NONE.into(), count: 0.into(), previous };
        let number = postings.pairs.push(pair) as u32;
        self.index.insert(&postings.index, number, |own| probe(&postings.pair(own).packed));
        let bytes = size_of::<Pair>() + packed.len() + OVERHEAD_BYTES;
        postings.bytes.fetch_add(bytes, Ordering::Relaxed);
        number
    }
}
