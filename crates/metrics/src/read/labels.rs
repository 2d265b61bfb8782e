//! Lists series, label names and label values.
//!
//! A series counts only if it has a sample in the range, so that the answer does not depend on
//! how the data lies in epochs and files. Segments are tried newest first, and a series is
//! dropped as soon as it can add nothing to the answer.

use std::{iter, mem, ops::Range};

use foldhash::{HashMap, HashSet};
use treering_core::{
    Charge, Key, KeyRange, KeySet, Labels, Matcher, Result, Shard, TimeRange, Weigh,
};

use super::plan::{Page, Plan};
use crate::{
    codec::{Value, dictionary::Dictionary},
    histogram::Flat,
    identity::whole_families,
    replica::ReplicaLabels,
    samples::{Gather, Millis, Wanted},
    segment::{Scan, Segment},
    table::Detail,
};

/// What a set spends on an entry beside its text.
const ENTRY_BYTES: usize = 48;
/// The unflushed samples and the newest file.
const WITNESS_DEPTH: usize = 2;
const GLANCED_ROUNDS: usize = 3;
/// The hit, and its place in the lists that look for its samples.
const BYTES_PER_HIT: usize = 64;
/// A slice's labels take one of this many shares of the query's memory.
const SHARES: u64 = 16;

/// One matching series of one database.
#[derive(Clone, Copy)]
struct Hit {
    id: u64,
    source: u32,
    page: u32,
    row: u32,
}

struct Slice {
    /// Those in which something matched.
    pages: Vec<Page>,
    /// In order of source and id.
    hits: Vec<Hit>,
    charge: Charge,
}

impl Slice {
    fn find(plan: &Plan, ids: &KeySet, among: Vec<Page>) -> Result<Self> {
        let (mut pages, mut hits, mut charge) = (Vec::new(), Vec::new(), Charge::new(&plan.query));
        for page in among {
            let rows = plan.matching(&page, ids);
            if !rows.is_empty() {
                charge.add(page.dictionary.weight_bytes() + rows.len() * BYTES_PER_HIT)?;
                let (source, number) = (page.place.source, pages.len() as u32);
                let hit = |row| Hit { id: page.id(row), source, page: number, row };
                hits.extend(rows.into_iter().map(hit));
                pages.push(page);
            }
        }
        // A flush can put a series in both a file and the unflushed data.
        hits.sort_by_key(|hit| (hit.source, hit.id));
        hits.dedup_by_key(|hit| (hit.source, hit.id));
        Ok(Self { pages, hits, charge })
    }
}

/// A listing joins nothing, so a large family can be cut anywhere.
fn slices(plan: &Plan) -> Vec<KeySet> {
    plan.slices(plan.share_bytes(SHARES))
}

/// The matching series that have a sample in the range, sorted.
pub async fn series(shard: &Shard, matchers: &[Matcher], time: TimeRange) -> Result<Vec<Labels>> {
    let plan = Plan::new(shard, matchers, time, Detail::OneEach).await?;
    let (mut found, mut packed) = (Vec::new(), String::new());
    for ids in slices(&plan) {
        let pages = plan.pages(&plan.places(&ids)).await?;
        let Slice { pages, mut hits, charge: _held } = Slice::find(&plan, &ids, pages)?;
        for depths in rounds(&plan) {
            for hit in take_present(&plan, &mut hits, depths).await? {
                packed.clear();
                pages[hit.page as usize].append_labels(hit.row, &mut packed);
                plan.query.charge(packed.len() + ENTRY_BYTES)?;
                found.push(Labels::from_packed(&packed));
            }
        }
    }
    found.sort_unstable();
    found.dedup();
    Ok(found)
}

/// The label names of those series, sorted.
pub async fn label_names(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<String>> {
    texts(shard, None, matchers, time).await
}

/// The values that those series have for one label, sorted.
pub async fn label_values(
    shard: &Shard,
    name: &str,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<String>> {
    texts(shard, Some(name), matchers, time).await
}

/// The values of `label`, or else the label names, of the series that are present.
async fn texts(
    shard: &Shard,
    label: Option<&str>,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<String>> {
    let (mut texts, mut shard) = (Texts { label, ..Texts::default() }, shard.clone());
    let plan =
        |shard: Shard, detail| async move { Plan::new(&shard, matchers, time, detail).await };
    if matchers.iter().all(|matcher| matcher.literals().is_none_or(|values| values == [""])) {
        // One series settles a text. So look for one in the files, before asking the writer for a
        // sample of every series that it has.
        let unsettled = texts.glance(&plan(shard.clone(), Detail::None).await?).await?;
        shard = shard.within(&unsettled);
    }
    let plan = plan(shard, Detail::OneEach).await?;
    for ids in slices(&plan) {
        let mut pages = plan.pages(&plan.places(&ids)).await?;
        pages.retain(|page| texts.has_unconfirmed(&page.dictionary, &plan));
        texts.confirm(&plan, Slice::find(&plan, &ids, pages)?, usize::MAX).await?;
    }
    let confirmed = texts.numbers.into_iter().filter(|(_, number)| texts.confirmed[*number]);
    let mut found: Vec<_> = confirmed.map(|(text, _)| text).collect();
    found.sort_unstable();
    Ok(found)
}

/// The names or values that a look-up has met, and which of them a present series has.
#[derive(Default)]
struct Texts<'a> {
    label: Option<&'a str>,
    numbers: HashMap<String, usize>,
    confirmed: Vec<bool>,
}

impl Texts<'_> {
    /// Each text that a block can add, with the pairs that have it.
    fn of<'a>(&self, block: &'a Dictionary, plan: &Plan) -> Vec<(&'a str, Range<u32>)> {
        let Some(label) = self.label else {
            let is_shown = |name| !ReplicaLabels::default().contains(name) || !plan.merges_replicas;
            return block.columns().filter(|column| is_shown(column.0)).collect();
        };
        block.column(label).map(|pair| (block.label(pair).1, pair..pair + 1)).collect()
    }

    fn is_confirmed(&self, text: &str) -> bool {
        self.numbers.get(text).is_some_and(|&number| self.confirmed[number])
    }

    fn has_unconfirmed(&self, block: &Dictionary, plan: &Plan) -> bool {
        self.of(block, plan).iter().any(|(text, _)| !self.is_confirmed(text))
    }

    /// Confirms what the newest series of each text can. Returns the keys that may add more.
    async fn glance(&mut self, plan: &Plan) -> Result<KeySet> {
        let (mut unsettled, mut slices) = (Vec::new(), slices(plan).into_iter().peekable());
        while let Some(ids) = slices.next() {
            let pages = plan.pages(&plan.places(&ids)).await?;
            let (mut claimed, mut chosen) = (HashSet::default(), Vec::new());
            for page in pages.iter().rev() {
                let before = claimed.len();
                let texts = self.of(&page.dictionary, plan).into_iter().map(|(text, _)| text);
                claimed.extend(texts.filter(|text| !self.is_confirmed(text)));
                chosen.extend((claimed.len() > before).then(|| page.clone()));
            }
            self.confirm(plan, Slice::find(plan, &ids, chosen)?, GLANCED_ROUNDS).await?;
            for Page { dictionary: block, .. } in &pages {
                let Some((&first, &last)) = block.ids.first().zip(block.ids.last()) else {
                    continue;
                };
                // A block is judged in its last slice, since no earlier one can confirm all of it.
                let own = KeyRange::new(Key(first), Key(last));
                let continues = slices.peek().is_some_and(|next| next.overlaps(own));
                if !continues && self.has_unconfirmed(block, plan) {
                    unsettled.push(whole_families(first, last));
                }
            }
        }
        Ok(unsettled.into_iter().collect())
    }

    /// The number of the text that each pair of a page would add, if any.
    fn number(&mut self, page: &Page, plan: &Plan) -> Result<Vec<Option<usize>>> {
        let mut numbers = vec![None; page.dictionary.pair_count()];
        for (text, pairs) in self.of(&page.dictionary, plan) {
            if !self.numbers.contains_key(text) {
                plan.query.charge(text.len() + ENTRY_BYTES)?;
                self.numbers.insert(text.to_owned(), self.confirmed.len());
                self.confirmed.push(false);
            }
            numbers[pairs.start as usize..pairs.end as usize].fill(Some(self.numbers[text]));
        }
        Ok(numbers)
    }

    /// Confirms the texts of a slice's present series, as far as so many rounds can.
    async fn confirm(&mut self, plan: &Plan, slice: Slice, most_rounds: usize) -> Result<()> {
        let Slice { pages, mut hits, charge: _held } = slice;
        let numbers = pages.iter().map(|page| self.number(page, plan));
        let numbers = numbers.collect::<Result<Vec<_>>>()?;
        let texts_of = |hit: Hit| {
            let numbers = &numbers[hit.page as usize];
            let pairs = pages[hit.page as usize].dictionary.labels(hit.row);
            pairs.iter().filter_map(|&pair| numbers[pair as usize])
        };
        // The newest series of each text is probably present, which settles all the others.
        let (mut claimed, mut witnesses) = (self.confirmed.clone(), Vec::new());
        for &hit in hits.iter().rev() {
            if texts_of(hit).filter(|&text| !mem::replace(&mut claimed[text], true)).count() > 0 {
                witnesses.push(hit);
            }
        }
        let rounds = iter::once(0..WITNESS_DEPTH).chain(rounds(plan));
        for (round, depths) in rounds.enumerate().take(most_rounds) {
            let tried = if round == 0 { &mut witnesses } else { &mut hits };
            for hit in take_present(plan, tried, depths).await? {
                texts_of(hit).for_each(|text| self.confirmed[text] = true);
            }
            hits.retain(|&hit| texts_of(hit).any(|text| !self.confirmed[text]));
        }
        Ok(())
    }
}

/// Which segments of each source to try in turn, counted from the newest.
fn rounds(plan: &Plan) -> Vec<Range<usize>> {
    let depths = plan.sources.iter().map(|s| s.floats.len().max(s.histograms.len()));
    let depth = depths.max().unwrap_or(0).max(1);
    let rounds = iter::successors(Some(0..1), |last| Some(last.end..2 * last.end + 1));
    rounds.take_while(|round| round.start < depth).collect()
}

/// Removes and returns the hits that have a sample in some segments of their source.
async fn take_present(plan: &Plan, hits: &mut Vec<Hit>, depths: Range<usize>) -> Result<Vec<Hit>> {
    let ids = plan.ids_by_source(hits.iter().map(|hit| (hit.source, hit.id)), |index| index as u64);
    let (mut floats, mut histograms) = (Scan::default(), Scan::default());
    for (source, ids) in plan.sources.iter().zip(&ids) {
        floats.add(newest(&source.floats, &depths), Wanted::Listed(ids), source.window);
        histograms.add(newest(&source.histograms, &depths), Wanted::Listed(ids), source.window);
    }
    let mut present = vec![false; hits.len()];
    if depths.start == 0 {
        let (mut floats, mut flat) = (Gather::new(Millis::ALL), Gather::new(Millis::ALL));
        super::part::unflushed(plan, &ids, &mut floats, &mut flat);
        let slots = floats.runs().map(|run| run.id).chain(flat.runs().map(|run| run.id));
        slots.for_each(|slot| present[slot as usize] = true);
    }
    mark::<f64>(floats, &mut present).await?;
    mark::<Flat>(histograms, &mut present).await?;
    let mut present = present.into_iter();
    Ok(hits.extract_if(.., |_| present.next() == Some(true)).collect())
}

fn newest<'a>(segments: &'a [Segment], depths: &Range<usize>) -> &'a [Segment] {
    &segments
        [segments.len().saturating_sub(depths.end)..segments.len().saturating_sub(depths.start)]
}

async fn mark<V: Value>(scan: Scan<'_>, present: &mut [bool]) -> Result<()> {
    scan.run(&mut Gather::<V>::new(Millis::ALL), |gather| {
        gather.runs().for_each(|run| present[run.id as usize] = true);
        gather.clear();
        Ok(())
    })
    .await
}
