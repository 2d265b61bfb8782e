//! Lists series, label names and label values.
//!
//! A series counts only if it has a sample in the range, so that the answer does not depend on
//! how the data lies in epochs and files. A look-up of names or values first tries one series of each,
//! which nearly always has a sample, and looks at the others only for those that it leaves in doubt.

use std::{ops::Range, sync::Arc};

use foldhash::{HashMap, HashSet};
use futures::TryStreamExt;
use treering_core::{
    Charge, KeyRange, KeySet, Labels, Matcher, Result, TENANT_LABEL, TimeRange, re2::MatchPacer,
};
use treering_engine::Shard;
use treering_files::Weigh;

use super::{
    Needs, Series,
    plan::{Page, Place, Plan, Selector, waves},
    presence::{ROUNDS, Round, take_present},
    source::{Scope, Source},
};
use crate::{
    codec::dictionary::Dictionary,
    id::Id,
    identity::{Hasher, unpack_stored, whole_families},
    is_stale,
    recorded::RECORDED_BY,
    replica::ReplicaLabels,
    samples::Millis,
    table::{Among, Detail, NewSeries, Unflushed},
};

/// What a set spends on an entry beside its text.
const ENTRY_BYTES: usize = 48;
/// The hit, and its place in the lists that look for its samples.
const BYTES_PER_HIT: usize = 64;
/// A wave of labels takes one of this many shares of the query's memory.
const SHARES: u64 = 8;
/// Of the series of doubted texts, one in this many is tried before the rest.
const FIRST_TRIED_OF: usize = 61;
const RECENT_MS: i64 = 600_000;

/// One matching series of one database.
#[derive(Clone, Copy)]
struct Hit {
    id: Id,
    source: u32,
    block: u32,
    row: u32,
}

impl Hit {
    fn series(&self) -> (u32, Id) {
        (self.source, self.id)
    }

    /// The series' packed labels, less the hidden ones. The first buffer is left with its stored form.
    fn shown<'a>(
        self,
        plan: &Plan,
        blocks: &[Arc<Dictionary>],
        buffers: &'a mut [String; 4],
    ) -> &'a str {
        let [stored, recorded, shown, replica] = buffers;
        blocks[self.block as usize].stored(self.row as usize, stored);
        let (_, packed) = plan.split_recorder(unpack_stored(stored).1, recorded);
        if plan.split_replica(packed, shown, replica) { shown } else { packed }
    }
}

/// Removes the hits that a round finds present. Returns those that a query would show, which a
/// series is not if all its values have been withdrawn or erased.
async fn take_shown(
    plan: &Plan,
    blocks: &[Arc<Dictionary>],
    hits: &mut Vec<Hit>,
    round: Round,
) -> Result<Vec<Hit>> {
    let mut shown = take_present(plan, hits, Hit::series, round).await?;
    let recorders = Vec::from_iter(blocks.iter().map(|block| block.column(RECORDED_BY)));
    let is_recorded = |hit: &mut Hit| {
        let block = &blocks[hit.block as usize];
        let pairs = &recorders[hit.block as usize];
        !plan.is_raw
            && !pairs.is_empty()
            && block.labels(hit.row).iter().any(|pair| pairs.contains(pair))
    };
    let mut doubted = HashMap::default();
    let mut charge = Charge::new(&plan.query);
    let mut buffers = <[String; 4]>::default();
    let mut hasher = Hasher::new(plan.query.tenant().as_str());
    let mut stored = String::new();
    let mut has_holes = |hit: &Hit| {
        let source = &plan.sources[hit.source as usize];
        !source.erased.is_empty() && {
            blocks[hit.block as usize].stored(hit.row as usize, &mut stored);
            !source.holes(&stored).is_empty()
        }
    };
    for hit in shown.extract_if(.., |hit| is_recorded(hit) || has_holes(hit)) {
        let packed = hit.shown(plan, blocks, &mut buffers).to_owned();
        charge.add(packed.len() + ENTRY_BYTES + BYTES_PER_HIT)?;
        let key = hasher.key_in(hit.id.family, unpack_stored(&buffers[0]).1);
        doubted.entry(packed).or_insert((key, Vec::new())).1.push(hit);
    }
    // Most have a value in their last minutes, which spares reading the rest.
    let newest_ms = plan.sources.iter().filter_map(Source::newest_stored_ms).max();
    let cut_ms = newest_ms
        .map_or(i64::MIN, |newest_ms| newest_ms.saturating_sub(RECENT_MS))
        .max(plan.shown.first);
    for time in [Millis { first: cut_ms, ..plan.shown }, Millis { last: cut_ms - 1, ..plan.shown }]
    {
        if doubted.is_empty() || time.first > time.last {
            continue;
        }
        let keys = doubted.values().map(|&(key, _)| KeyRange::new(key, key)).collect();
        let mut parts = plan.select_again(&keys, time.range()).await?;
        while let Some(part) = parts.try_next().await? {
            let mut reader = part.read();
            while let Some(series) = reader.next().await? {
                let has_value = |replica: Series| {
                    !replica.histograms.is_empty()
                        || replica.values.iter().any(|&value| !is_stale(value))
                };
                if series.replicas().any(has_value) {
                    shown.extend(
                        doubted
                            .remove(series.labels.packed())
                            .into_iter()
                            .flat_map(|doubt| doubt.1),
                    );
                }
            }
        }
    }
    Ok(shown)
}

/// The matches among some blocks of labels.
struct Wave {
    blocks: Vec<Arc<Dictionary>>,
    hits: Vec<Hit>,
    _charge: Charge,
}

impl Wave {
    async fn find(
        plan: &Plan,
        places: &[Place],
        mut picker: Option<Picker<'_, '_>>,
    ) -> Result<Self> {
        let mut blocks = Vec::new();
        let mut hits = Vec::new();
        let mut charge = Charge::new(&plan.query);
        let prefixes = plan.prefixes();
        let mut pacer = MatchPacer::default();
        let mut pages = Vec::from_iter(places.iter().zip(plan.pages(places).await?));
        if let Some(label) = picker.as_ref().and_then(|picker| picker.texts.label) {
            // Where each value has few series, the blocks of samples that prove them are few too.
            pages.sort_by_cached_key(|(_, page)| match page {
                Page::Stored(block) => block.ids.len() / block.column(label).len().max(1),
                Page::New(_) => 0,
            });
        }
        for (&Place { source, has_orphans, .. }, page) in pages {
            let mut stand_for_others = false;
            let block = match page {
                Page::Stored(block) => block,
                Page::New(page) => {
                    let Source { unflushed, new_series, .. } = &plan.sources[source as usize];
                    let some = picker
                        .as_ref()
                        .and_then(|picker| picker.narrow(unflushed, &new_series[page]));
                    if some.as_ref().is_some_and(|narrowed| narrowed.count == 0) {
                        treering_core::budget::give_way().await;
                        continue;
                    }
                    let series = some.as_ref().unwrap_or(&new_series[page]);
                    stand_for_others = !series.is_copy();
                    Arc::new(dictionary_of(unflushed, series)?)
                }
            };
            let mut rows = Vec::new();
            if picker.as_ref().is_none_or(|picker| picker.may_pick_from(&block, plan)) {
                rows = plan.matching(source, &block, &prefixes, &mut pacer).await;
                if let Some(picker) = &mut picker {
                    picker.pick(&block, plan, &mut rows)?;
                }
            }
            // A witness may be another shard's, while a series that it stands for is this one's.
            if let Some(Picker { texts, .. }) = picker.as_mut().filter(|_| stand_for_others) {
                for (text, _) in texts.of(&block, plan) {
                    texts.number(text, plan)?;
                }
            }
            if !rows.is_empty() {
                charge.add(block.weight_bytes() + rows.len() * BYTES_PER_HIT)?;
                let hit = |row| Hit {
                    id: block.ids[row as usize],
                    source,
                    block: blocks.len() as u32,
                    row,
                };
                let orphans = rows.iter().filter(|_| has_orphans).map(|&row| hit(row));
                hits.extend(orphans.map(|hit| Hit { id: hit.id.orphaned(), ..hit }));
                hits.extend(rows.into_iter().map(hit));
                blocks.push(block);
            }
            treering_core::budget::give_way().await;
        }
        Ok(Self { blocks, hits, _charge: charge })
    }
}

fn dictionary_of(unflushed: &Unflushed, series: &NewSeries) -> Result<Dictionary> {
    let mut all = Vec::new();
    unflushed.visit(series, |id, stored| all.push((id, stored.to_owned())))?;
    Dictionary::of(all.iter().map(|(id, stored)| (*id, &**stored)))
}

/// The matching series that have a sample in the range, sorted.
pub async fn series(shard: &Shard, matchers: &[Matcher], time: TimeRange) -> Result<Vec<Labels>> {
    let plan = Plan::new(shard, matchers, time, Detail::OneEach, Needs::default()).await?;
    let mut found = HashSet::default();
    let places = plan.places(&plan.prefixes());
    let mut buffers = Default::default();
    for places in waves(&places, plan.share_bytes(SHARES)) {
        let mut wave = Wave::find(&plan, places, None).await?;
        for round in ROUNDS {
            for hit in take_shown(&plan, &wave.blocks, &mut wave.hits, round).await? {
                let packed = hit.shown(&plan, &wave.blocks, &mut buffers);
                if found.insert(Labels::from_packed(packed)) {
                    plan.query.charge(packed.len() + ENTRY_BYTES)?;
                }
            }
        }
    }
    let mut found = Vec::from_iter(found);
    if shard.query.is_member() {
        found.iter_mut().for_each(|labels| *labels = shard.query.member_labels(labels));
    }
    found.sort_unstable();
    Ok(found)
}

/// The label names of those series, sorted.
pub async fn label_names(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<String>> {
    let names = texts(shard, None, matchers, time).await?;
    if !shard.query.is_member() || names.is_empty() {
        return Ok(names);
    }
    let all =
        shard.query.member_labels(&Labels::from_sorted(names.iter().map(|name| (name, name))));
    Ok(all.iter().map(|label| label.0.into()).collect())
}

/// The values that those series have for one label, sorted.
pub async fn label_values(
    shard: &Shard,
    name: &str,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<String>> {
    if shard.query.is_member() && name == TENANT_LABEL {
        let has_any = !texts(shard, None, matchers, time).await?.is_empty();
        return Ok(Vec::from_iter(has_any.then(|| shard.query.tenant().owner().into())));
    }
    texts(shard, Some(shard.query.stored_name(name)), matchers, time).await
}

/// The values of `label`, or else the label names, of the series that are present.
async fn texts(
    shard: &Shard,
    label: Option<&str>,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<String>> {
    let mut texts = Texts { label, ..Texts::default() };
    let mut shard = shard.clone();
    // One series settles a text. So a wide look-up tries without a remote owner's samples first,
    // rather than have it send some of every series.
    let is_wide =
        matchers.iter().all(|matcher| matcher.literals().is_none_or(|values| values == [""]));
    for &detail in &[Detail::None, Detail::OneEach][usize::from(!is_wide)..] {
        let selector = Selector::new(&shard, matchers, time);
        let snapshots = selector.snapshots(detail).await?;
        let mut unsettled = KeySet::default();
        for pick in [Pick::Witnesses, Pick::Doubted] {
            let among = match (pick, label) {
                (Pick::Witnesses, _) => Among::Witnesses(label.map(String::from)),
                _ if !texts.confirmed.contains(&false) => break,
                (Pick::Doubted, Some(label)) => Among::Values(label.into(), texts.doubted()),
                (Pick::Doubted, None) => Among::All,
            };
            let scoped = Scope::of(snapshots.clone(), &among);
            let plan = Plan::of(selector.clone(), scoped, detail, Needs::default()).await?;
            let mut places = plan.places(&plan.prefixes());
            places.reverse();
            for places in waves(&places, plan.share_bytes(SHARES)) {
                if pick == Pick::Doubted && !texts.confirmed.contains(&false) {
                    break;
                }
                let wave =
                    Wave::find(&plan, places, Some(Picker { texts: &mut texts, pick })).await?;
                let families = texts.confirm(&plan, wave, pick).await?;
                if pick == Pick::Doubted {
                    unsettled = unsettled.union(&families);
                }
            }
        }
        shard = shard.within(&unsettled);
    }
    let confirmed = texts.numbers.into_iter().filter(|(_, number)| texts.confirmed[*number]);
    let mut found: Vec<_> = confirmed.map(|(text, _)| text).collect();
    found.sort_unstable();
    Ok(found)
}

/// The names or values that some matching series has, and which of them a present series has.
#[derive(Default)]
struct Texts<'a> {
    label: Option<&'a str>,
    numbers: HashMap<String, usize>,
    confirmed: Vec<bool>,
}

/// Which of the matching series a pass over the labels looks for samples of.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pick {
    /// The first series of each text.
    Witnesses,
    /// Every series of the texts whose witness had no sample.
    Doubted,
}

struct Picker<'a, 'b> {
    texts: &'a mut Texts<'b>,
    pick: Pick,
}

impl Picker<'_, '_> {
    fn wants(&self, text: &str) -> bool {
        match self.texts.numbers.get(text) {
            Some(&number) => self.pick == Pick::Doubted && !self.texts.confirmed[number],
            None => true,
        }
    }

    fn may_pick_from(&self, block: &Dictionary, plan: &Plan) -> bool {
        // The witnesses were sought in every block, so any text that was not met has no matching series.
        let is_met = |text| self.pick == Pick::Witnesses || self.texts.numbers.contains_key(text);
        self.texts.of(block, plan).into_iter().any(|(text, _)| self.wants(text) && is_met(text))
    }

    /// Labels that are in no file yet are dear to spell, so this leaves only the series that may be picked.
    fn narrow(&self, all: &Unflushed, some: &NewSeries) -> Option<NewSeries> {
        let mut met = HashSet::<String>::default();
        all.with_values(some, self.texts.label?, |value| match self.pick {
            Pick::Witnesses => {
                !met.contains(value) && self.wants(value) && met.insert(value.into())
            }
            Pick::Doubted => self.wants(value),
        })
    }

    /// Keeps those of a block's matching rows that it wants, and numbers their texts.
    fn pick(&mut self, block: &Dictionary, plan: &Plan, rows: &mut Vec<u32>) -> Result<()> {
        let texts = if rows.is_empty() { Vec::new() } else { self.texts.of(block, plan) };
        let mut positions = vec![None; block.pair_count()];
        for (position, (_, pairs)) in texts.iter().enumerate() {
            positions[pairs.start as usize..pairs.end as usize].fill(Some(position));
        }
        let mut is_wanted = Vec::from_iter(texts.iter().map(|(text, _)| self.wants(text)));
        let mut is_met = vec![false; texts.len()];
        rows.retain(|&row| {
            let mut is_picked = false;
            for position in block.labels(row).iter().filter_map(|&pair| positions[pair as usize]) {
                is_picked |= is_wanted[position];
                is_met[position] |= is_wanted[position];
                is_wanted[position] &= self.pick == Pick::Doubted;
            }
            is_picked
        });
        for ((text, _), _) in texts.into_iter().zip(is_met).filter(|(_, is_met)| *is_met) {
            self.texts.number(text, plan)?;
        }
        Ok(())
    }
}

impl Texts<'_> {
    /// Notes a text as in doubt, unless it is known.
    fn number(&mut self, text: &str, plan: &Plan) -> Result<()> {
        if !self.numbers.contains_key(text) {
            plan.query.charge(text.len() + ENTRY_BYTES)?;
            self.numbers.insert(text.to_owned(), self.confirmed.len());
            self.confirmed.push(false);
        }
        Ok(())
    }

    fn doubted(&self) -> Vec<String> {
        let doubted = self.numbers.iter().filter(|&(_, &number)| !self.confirmed[number]);
        doubted.map(|(text, _)| text.clone()).collect()
    }

    /// Each text that a block can add, with the pairs that have it.
    fn of<'a>(&self, block: &'a Dictionary, plan: &Plan) -> Vec<(&'a str, Range<u32>)> {
        let Some(label) = self.label else {
            let is_hidden = |name| {
                name == RECORDED_BY
                    || plan.merges_replicas && ReplicaLabels::default().contains(name)
            };
            let is_shown = |name| plan.is_raw || !is_hidden(name);
            return block.columns().filter(|column| is_shown(column.0)).collect();
        };
        block.column(label).map(|pair| (block.label(pair).1, pair..pair + 1)).collect()
    }

    /// The number of the text that each pair of a block would add, if any.
    fn numbers_in(&self, block: &Dictionary, plan: &Plan) -> Vec<Option<u32>> {
        let mut numbers = vec![None; block.pair_count()];
        for (text, pairs) in self.of(block, plan) {
            let number = self.numbers.get(text).map(|&number| number as u32);
            numbers[pairs.start as usize..pairs.end as usize].fill(number);
        }
        numbers
    }

    /// Confirms the texts of a wave's present series. Returns the families that have others.
    async fn confirm(&mut self, plan: &Plan, wave: Wave, pick: Pick) -> Result<KeySet> {
        let Wave { blocks, mut hits, _charge } = wave;
        let numbers = Vec::from_iter(blocks.iter().map(|block| self.numbers_in(block, plan)));
        let texts_of = |hit: Hit| {
            let numbers = &numbers[hit.block as usize];
            let pairs = blocks[hit.block as usize].labels(hit.row);
            pairs.iter().filter_map(|&pair| numbers[pair as usize].map(|text| text as usize))
        };
        // A text with many series is probably in doubt only because its witness has ended.
        let mut some = Vec::new();
        if pick == Pick::Doubted {
            some.extend(hits.iter().step_by(FIRST_TRIED_OF));
        }
        for tried in [&mut some, &mut hits] {
            for round in ROUNDS {
                tried.retain(|&hit| texts_of(hit).any(|text| !self.confirmed[text]));
                for hit in take_shown(plan, &blocks, tried, round).await? {
                    texts_of(hit).for_each(|text| self.confirmed[text] = true);
                }
            }
        }
        hits.retain(|&hit| texts_of(hit).any(|text| !self.confirmed[text]));
        Ok(hits.iter().map(|hit| whole_families(hit.id.prefix(), hit.id.prefix())).collect())
    }
}
