//! Has each rule of the target's relabelling applied to a sample once, by either cluster.
//!
//! A source shows the labels that it has stored. A rule that it has applied could give others if it ran
//! again, or drop the series for lack of a label that it has dropped.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::stream;
use prost::Message;
use treering_core::{Labels, Timestamp, relabel::Relabelling};

use super::{Copied, Series, drops::is_certain_drop, stored::labels_of};
use crate::{Batch, Window, destination::Destination, show_millis, source::in_batches};

#[derive(Clone, Copy)]
pub struct Relabellings<'a> {
    pub source: &'a Relabelling,
    pub target: &'a Relabelling,
}

impl Relabellings<'_> {
    /// The labels that the target is to store for a sample of the source, unless it drops it.
    pub fn home(self, stored: &Labels, time: Timestamp) -> Option<Labels> {
        self.target.apply_after(self.source, stored.clone(), time)
    }

    /// Whether both give a sample of this time the same labels.
    pub fn agree_at(self, time: Timestamp) -> bool {
        self.source.changing_labels_at(time) == self.target.changing_labels_at(time)
    }

    /// The last millisecond at which both have the rules of this one.
    pub fn last_ms_like(self, millis: i64) -> i64 {
        let time = Timestamp::from_millis(millis);
        let end = self.source.period_of(time).end.min(self.target.period_of(time).end);
        end.plus_nanos(-1).millis().max(millis)
    }
}

pub struct Relabeller<'a> {
    target: &'a Destination,
    of_source: Relabelling,
    of_target: Relabelling,
    /// How many samples the target's rules drop, by metric.
    dropped: RefCell<BTreeMap<String, usize>>,
}

/// Some of a series' samples, for which neither cluster changes its rules.
struct Piece {
    labels: Labels,
    /// That of any of them.
    time: Timestamp,
    series: Series,
}

impl<'a> Relabeller<'a> {
    pub fn new(target: &'a Destination, of_source: Relabelling, of_target: Relabelling) -> Self {
        Self { target, of_source, of_target, dropped: RefCell::default() }
    }

    fn both(&self) -> Relabellings<'_> {
        Relabellings { source: &self.of_source, target: &self.of_target }
    }

    fn pieces(&self, encoded: Bytes) -> Result<Vec<Piece>> {
        let mut rest = Series::decode(encoded)?;
        let labels = labels_of(&rest)?;
        let mut pieces = Vec::new();
        while let Some(millis) = rest.millis().min() {
            let series = rest.take_until(self.both().last_ms_like(millis));
            pieces.push(Piece {
                labels: labels.clone(),
                time: Timestamp::from_millis(millis),
                series,
            });
        }
        Ok(pieces)
    }

    /// Counts what the target's rules drop of a metric, names what they only seem to, and returns the rest.
    pub(super) fn leave_out_dropped(
        &self,
        name: &str,
        all: Vec<Bytes>,
        window: Window,
    ) -> Result<Copied> {
        let mut kept = Vec::new();
        let mut undecided = BTreeSet::new();
        for encoded in all {
            for Piece { labels, time, series } in self.pieces(encoded)? {
                if self.both().home(&labels, time).is_some() {
                    kept.push(series.encode_to_vec().into());
                } else if is_certain_drop(self.both(), &labels, time) {
                    *self.dropped.borrow_mut().entry(name.into()).or_default() +=
                        series.millis().count();
                } else {
                    undecided.insert(labels);
                }
            }
        }
        for series in &undecided {
            eprintln!(
                "left out {series}, from {}: a keep or drop of --url tests a label that the source has \
                 dropped or rewritten. Give it the source's keep and drop rules while you import",
                show_millis(window.first_ms)
            );
        }
        Ok(Copied { others: kept, is_whole: undecided.is_empty() })
    }

    pub fn omissions(&self) -> Vec<String> {
        let describe =
            |(name, count)| format!("the tenant's relabelling drops {count} samples of {name}");
        self.dropped.take().into_iter().map(describe).collect()
    }

    /// Gives `take` the series that the target must store as they are.
    pub(super) async fn copy(
        &self,
        all: Vec<Bytes>,
        window: Window,
        take: &impl AsyncFn(Batch) -> Result<()>,
    ) -> Result<Copied> {
        if !self.of_source.changes_labels() {
            return Ok(Copied { others: all, is_whole: true });
        }
        let mut others = Vec::new();
        let mut relabelled = Vec::new();
        let mut left_out = BTreeSet::new();
        for encoded in all {
            for Piece { labels, time, series } in self.pieces(encoded)? {
                let home = self.both().home(&labels, time);
                if home == self.of_target.apply(labels.clone(), time) {
                    others.push(series.encode_to_vec().into());
                } else if home.as_ref() == Some(&labels) {
                    relabelled.push(series.encode_to_vec().into());
                } else {
                    // Only the target can tell whether its further rules merge two series.
                    left_out.insert(labels);
                }
            }
        }
        if !relabelled.is_empty() {
            let fenced = self.target.fence().await;
            fenced.context(
                "the source has relabelled samples, which only a fenced import may store",
            )?;
            let take = async |series| take(Batch::Relabelled(series)).await;
            in_batches(stream::iter([Ok(relabelled)]), Bytes::len, take).await?;
        }
        for series in &left_out {
            eprintln!(
                "left out {series}, from {}: --url has the source's relabelling and more, and would apply \
                 the source's again. Give it either the same rules for that time, or only the further ones",
                show_millis(window.first_ms)
            );
        }
        Ok(Copied { others, is_whole: left_out.is_empty() })
    }
}
