//! Copies the OTLP deltas of another Treering, so that each counts once.
//!
//! The target is fenced, and then [compared](compare) with the source. What it lacks is
//! [placed](place), and its claims are stored before its samples. So a later import knows each
//! sample, wherever this one stops.

mod compare;
mod place;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, HashSet},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use compare::{MARGIN_MS, Sample, Terms};
use futures::stream;
use place::{Placing, Sum};
use tokio::sync::OnceCell;
use treering_core::{Labels, METRIC_NAME};
use treering_ingest::claims::{DeltaId, claims_for};

use super::{
    Copied, Wanted, read_stored,
    relabelling::Relabellings,
    status::Status,
    stored::{self, Samples, Stored},
};
use crate::{
    Batch, Source, Window,
    destination::Destination,
    show_millis,
    source::{UNREAD_TARGET, in_batches},
};

pub struct Deltas<'a> {
    source: &'a Source,
    target: &'a Destination,
    of_source: Status,
    /// Asked for at first need, since other samples need no right to read the target.
    of_target: OnceCell<Status>,
    copies_lookalikes: bool,
    /// See [`Terms::renamed`]. It holds those of the current window.
    renamed: RefCell<HashSet<DeltaId>>,
}

/// Why deltas are not copied.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Lookalike,
    OtherLabels,
    PartOfSum,
    NoRoom,
    ClaimRefused,
}

/// How many deltas are not copied, by their series in the target.
#[derive(Default)]
struct LeftOut(BTreeMap<(Labels, Cause), usize>);

impl LeftOut {
    fn add(&mut self, series: &Labels, cause: Cause, count: usize) {
        *self.0.entry((series.clone(), cause)).or_default() += count;
    }

    fn show(&self, window: Window) {
        for ((series, cause), count) in &self.0 {
            let cause = match cause {
                Cause::Lookalike => {
                    "--url has others that the source lacks, and they may be the same ones, \
                     changed on their way. If they are not, give --distinct-deltas"
                }
                Cause::OtherLabels => "--url seems to have them, under other labels",
                Cause::PartOfSum => "the source has added them to others, which --url has",
                Cause::NoRoom => "--url has a sample at each millisecond within a second of them",
                Cause::ClaimRefused => "--url has refused them, as shown above",
            };
            let from = show_millis(window.first_ms);
            eprintln!("left out {count} deltas of {series}, from {from}: {cause}");
        }
    }
}

impl<'a> Deltas<'a> {
    pub fn new(
        source: &'a Source,
        target: &'a Destination,
        of_source: Status,
        copies_lookalikes: bool,
    ) -> Self {
        let (of_target, renamed) = Default::default();
        Self { source, target, of_source, of_target, copies_lookalikes, renamed }
    }

    pub fn end_window(&self) {
        self.renamed.take();
    }

    /// Gives `take` those of a metric's deltas that the target lacks.
    pub(super) async fn copy(
        &self,
        name: &str,
        series: Vec<Bytes>,
        window: Window,
        take: &impl AsyncFn(Batch) -> Result<()>,
    ) -> Result<Copied> {
        let around =
            Window { first_ms: window.first_ms - MARGIN_MS, last_ms: window.last_ms + MARGIN_MS };
        let names = BTreeSet::from([name.to_owned()]);
        let mut source = Stored::default();
        source.add_claims(read_claims(self.source, &names, around).await?)?;
        if source.claims.is_empty() && window.first_ms >= self.of_source.comparable_from_ms {
            return Ok(Copied { others: series, is_whole: true });
        }
        source.add_samples(&series)?;
        let before = Window { last_ms: window.first_ms - 1, ..around };
        let after = Window { first_ms: window.last_ms + 1, ..around };
        for margin in [before, after] {
            source.add_samples(&read_stored(self.source, Wanted::All, &names, margin).await?)?;
        }

        let reader = &self.target.reader;
        let of_target = self.of_target.get_or_try_init(|| Status::of(reader)).await;
        let Status { comparable_from_ms, restored_below_ms, relabelling } =
            of_target.context(UNREAD_TARGET)?;
        let relabelling = Relabellings { source: &self.of_source.relabelling, target: relabelling };
        let sent = compare::relabel(&source, relabelling);
        let homes = sent.iter().filter_map(|series| series.home.get(METRIC_NAME));
        let names = BTreeSet::from_iter(homes.chain([name]).map(String::from));
        if source.claims.is_empty()
            && read_claims(reader, &names, around).await.context(UNREAD_TARGET)?.is_empty()
        {
            return Ok(Copied { others: series, is_whole: true });
        }
        self.target.fence().await?;
        let mut target = Stored::default();
        // This import stores a claim before its sample, so in this order no sample seems to lack one.
        target.add_samples(
            &read_stored(reader, Wanted::All, &names, around).await.context(UNREAD_TARGET)?,
        )?;
        target.add_claims(read_claims(reader, &names, around).await.context(UNREAD_TARGET)?)?;

        let renamed = self.renamed.borrow().clone();
        let terms = Terms {
            relabelling,
            comparable_from: self.of_source.comparable_from_ms.max(*comparable_from_ms),
            restored_below_ms: *restored_below_ms,
            copies_lookalikes: self.copies_lookalikes,
            renamed: &renamed,
        };
        let mut left_out = LeftOut::default();
        let millis = window.first_ms..=window.last_ms;
        let lacking = compare::lacking(&sent, &target, &terms, millis, &mut left_out);
        let deltas = || lacking.iter().copied().filter(|sample| !sample.ids.is_empty());
        if names.len() > 1 {
            self.renamed.borrow_mut().extend(deltas().flat_map(|sample| sample.ids));
        }
        let mut placing = self.claim(&place::add_up(deltas()), &target, &names, around).await?;
        let others = add_unclaimed(&lacking, &target, &mut placing.ready);

        let ready = placing.ready.iter().map(|(home, samples)| Ok(stored::encode(home, samples)));
        let take = async |series| take(Batch::Deltas(series)).await;
        in_batches(stream::iter(ready), Bytes::len, take).await?;
        left_out.0.append(&mut placing.left_out.0);
        left_out.show(window);
        Ok(Copied { others, is_whole: left_out.0.is_empty() })
    }

    /// Stores the claims of sums. Only those that the target then shows count, since this import's
    /// other metrics may have taken the same milliseconds.
    async fn claim(
        &self,
        sums: &[Sum<'_>],
        target: &Stored,
        names: &BTreeSet<String>,
        around: Window,
    ) -> Result<Placing> {
        let mut placing = place::place(sums, &target.series, &target.claims);
        while !placing.new_claims.is_empty() {
            let refusals = RefCell::new(Vec::new());
            let send = async |claims| {
                let refusal = self.target.send(Batch::Claims(claims)).await?;
                refusals.borrow_mut().extend(refusal);
                Ok(())
            };
            let claims = stream::iter([Ok(stored::encode_claims(&placing.new_claims))]);
            in_batches(claims, Bytes::len, send).await?;
            let mut shown = Stored::default();
            let claims = read_claims(&self.target.reader, names, around).await;
            shown.add_claims(claims.context(UNREAD_TARGET)?)?;
            let next = place::place(sums, &target.series, &shown.claims);
            if next.new_claims == placing.new_claims {
                refusals.take().iter().for_each(|refusal| eprintln!("{}", refusal.trim()));
                break;
            }
            placing = next;
        }
        Ok(placing)
    }
}

/// Adds the stale markers that find their millisecond free, and returns the other samples that have
/// no claim. A merged series goes on although one of its parts has ended.
fn add_unclaimed(
    lacking: &[Sample<'_>],
    target: &Stored,
    ready: &mut BTreeMap<Labels, Samples>,
) -> Vec<Bytes> {
    let mut others = BTreeMap::<_, Samples>::new();
    for &Sample { series, millis, value, .. } in lacking.iter().filter(|it| it.ids.is_empty()) {
        if !value.is_stale() {
            others.entry(series.labels).or_default().insert(millis, value.clone());
        } else if target.series.get(&series.home).is_none_or(|held| !held.contains_key(&millis)) {
            let samples = ready.entry(series.home.clone()).or_default();
            samples.entry(millis).or_insert_with(|| value.clone());
        }
    }
    others.iter().flat_map(|(labels, samples)| stored::encode(labels, samples)).collect()
}

async fn read_claims(
    node: &Source,
    metrics: &BTreeSet<String>,
    times: Window,
) -> Result<Vec<Bytes>> {
    let hidden =
        metrics.iter().flat_map(|name| claims_for(&Labels::from_sorted([(METRIC_NAME, name)])));
    let names = hidden.filter_map(|labels| labels.get(METRIC_NAME).map(String::from)).collect();
    read_stored(node, Wanted::Claims, &names, times).await
}

#[cfg(test)]
mod tests {
    use stored::Value;
    use treering_core::relabel::{Relabel, Relabelling};

    use super::*;

    fn series() -> Labels {
        Labels::from_sorted([(METRIC_NAME, "d")])
    }

    /// Has claims with these milliseconds and ids, and a sample of 1 at some of them.
    fn cluster(claims: &[(i64, u32)], samples: &[i64]) -> Stored {
        let ids = |short| vec![DeltaId { short, extension: 0 }];
        let claims = claims.iter().map(|&(millis, short)| (millis, ids(short))).collect();
        let samples = samples.iter().map(|&millis| (millis, Value::Float(1f64.to_bits())));
        Stored {
            series: [(series(), samples.collect())].into(),
            claims: [(claims_for(&series()).remove(0), claims)].into(),
        }
    }

    /// Has one sample, whose claim has been through the stored format.
    fn with_sum(ids: &[DeltaId]) -> Stored {
        let hidden = claims_for(&series()).remove(0);
        let claims = [(hidden, [(100, ids.to_vec())].into())].into();
        let mut stored = Stored { claims: Default::default(), ..cluster(&[], &[100]) };
        stored.add_claims(stored::encode_claims(&claims)).unwrap();
        assert_eq!(stored.claims, claims);
        stored
    }

    #[test]
    fn deltas_whose_ids_share_32_bits_are_two_unless_one_is_from_before_the_upgrade() {
        let id = |extension| DeltaId { short: u32::MAX, extension };
        let largest = (1 << 21) - 1;
        let none = Relabelling::default();
        let relabelling = Relabellings { source: &none, target: &none };
        let terms = Terms {
            relabelling,
            restored_below_ms: None,
            comparable_from: 0,
            copies_lookalikes: true,
            renamed: &HashSet::new(),
        };
        for (sent, held, lacked) in [
            (id(largest), vec![id(1)], 1),
            (id(largest), vec![id(1), id(2)], 1),
            (id(largest), vec![id(1), id(largest)], 0),
            (id(largest), vec![id(0)], 0),
            (id(0), vec![id(largest)], 0),
        ] {
            let source = with_sum(&[sent]);
            let target = with_sum(&held);
            let relabelled = compare::relabel(&source, relabelling);
            let mut left_out = LeftOut::default();
            let lacking = compare::lacking(&relabelled, &target, &terms, 0..=1000, &mut left_out);
            assert_eq!((lacking.len(), left_out.0.len()), (lacked, 0), "{sent:?} in {held:?}");
        }
    }

    /// Up to cluster version 4, an import also copied the claims near its deltas, so a delta can have
    /// two claims, and one that was not copied can have one.
    #[test]
    fn a_claim_that_has_no_sample_stands_for_no_delta_and_is_taken_up_only_by_its_own() {
        let source = cluster(&[(100, 1), (95, 2), (90, 3)], &[100, 95, 90]);
        let target = cluster(&[(100, 1), (80, 1), (95, 2), (90, 4)], &[80]);
        let none = Relabelling::default();
        let relabelling = Relabellings { source: &none, target: &none };
        let terms = Terms {
            relabelling,
            restored_below_ms: None,
            comparable_from: 0,
            copies_lookalikes: false,
            renamed: &HashSet::new(),
        };
        let sent = compare::relabel(&source, relabelling);
        let mut left_out = LeftOut::default();
        let lacking = compare::lacking(&sent, &target, &terms, 0..=1000, &mut left_out);
        assert!(left_out.0.is_empty());
        let sums = place::add_up(lacking.into_iter());
        let placing = place::place(&sums, &target.series, &target.claims);
        assert_eq!(Vec::from_iter(placing.ready[&series()].keys()), [&95]);
        assert_eq!(placing.new_claims, cluster(&[(89, 3)], &[]).claims);
    }

    /// Databases flush at their own times, so a copy may have a delta's sample and not its claim.
    #[test]
    fn a_restored_sample_without_its_claim_is_the_delta_in_its_place_under_the_same_rules() {
        let dropping =
            |name| Relabelling::for_all_times(vec![Relabel::dropping_label(name).unwrap()]);
        let source = cluster(&[(100, 1), (99, 2)], &[100, 99]);
        let target = cluster(&[], &[100]);
        for (of_source, restored_below_ms, lacked) in [
            (dropping("pod"), Some(101), vec![99]),
            (dropping("pod"), None, vec![]),
            (dropping("zone"), Some(101), vec![]),
        ] {
            let relabelling = Relabellings { source: &of_source, target: &dropping("pod") };
            let terms = Terms {
                relabelling,
                comparable_from: 0,
                restored_below_ms,
                copies_lookalikes: false,
                renamed: &HashSet::new(),
            };
            let sent = compare::relabel(&source, relabelling);
            let mut left_out = LeftOut::default();
            let lacking = compare::lacking(&sent, &target, &terms, 0..=1000, &mut left_out);
            assert_eq!(Vec::from_iter(lacking.iter().map(|sample| sample.millis)), lacked);
            assert_eq!(left_out.0.is_empty(), !lacked.is_empty());
        }
    }
}
