//! Reads series from a shard: whole, across epochs, files and unflushed data, each sample once.
//!
//! A [`Plan`] finds the blocks of labels that a selector needs, and cuts them into slices. A slice's
//! labels are matched and [`Joined`] into series. Their samples are fetched in [`Load`]s, ahead of
//! need, and each load is shared by the [`Part`]s that decode it, one series at a time.

mod hot;
mod join;
mod labels;
mod load;
mod part;
mod plan;
mod presence;
mod revisions;
mod source;
mod windows;

use std::sync::Arc;

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, try_join_all},
    stream::{self, BoxStream},
};
use treering_core::{KeySet, LabelsRef, Matcher, Query, Result, TimeRange, budget};
use treering_engine::Shard;

pub use hot::{Ends, MAX_HOT_SPAN_MS, Rising};
use hot::{Found, HotPart, HotReader, TakeRising};
use join::{Joined, Pass};
pub use labels::{label_names, label_values, series};
use load::Load;
pub use part::{Replica, Series};
use part::{StoredPart, StoredReader};
use plan::{Plan, Selector};
pub(crate) use plan::{SPECIAL_LABELS, takes_hashes};
pub(crate) use presence::stored as find_stored;
use source::Scope;
pub use windows::Windows;

use crate::{samples::Millis, table::Detail};

/// With each one's share of the query's memory, these bound what a read holds.
const SLICES_AHEAD: usize = 4;
const LOADS_AHEAD: usize = 4;

/// What a reader will look at, if that is less than everything.
#[derive(Clone, Default)]
pub struct Needs {
    /// The labels to give each series. Series stay apart that differ only in others.
    pub labels: Option<Vec<String>>,
    pub windows: Option<Windows>,
    /// How far before the start it looks to choose between replicas. Other series may reach as far.
    pub history_ms: i64,
    /// How far past the end the query looks to choose between replicas.
    pub lookahead_ms: i64,
}

/// The keys that a selector can match.
pub fn selector_keys(query: &Query, matchers: &[Matcher]) -> KeySet {
    query.series_keys(matchers)
}

/// The matching series, in parts that can be read in parallel. Each series is whole in one part.
/// A part holds memory until it is dropped.
///
/// The replicas of an HA pair come as one series without their replica labels, unless a matcher
/// names one of those. Likewise, a rule's series shows its newest revisions and no [`crate::RECORDED_BY`].
pub async fn select(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
    needs: Needs,
) -> Result<BoxStream<'static, Result<Part>>> {
    let selector = Selector::new(shard, matchers, time);
    let snapshots = match hot::select(&selector, &needs).boxed().await? {
        Found::Hot(part) => return Ok(stream::iter([Ok(Part::Hot(part))]).boxed()),
        Found::Cold(snapshots) => snapshots,
    };
    let plan = Plan::of(selector, Scope::all_of(snapshots), Detail::All, needs).await?;
    Ok(parts(Arc::new(plan)).map_ok(Part::Stored).boxed())
}

/// Some whole series.
pub enum Part {
    Stored(StoredPart),
    Hot(HotPart),
}

/// Gives a part's series, in no order. Each has a sample in the range.
pub enum SeriesReader<'a> {
    Stored(Box<StoredReader<'a>>),
    Hot(HotReader<'a>),
}

impl Part {
    /// Whether it is so little work that a task of its own would cost more than it could save.
    pub fn is_small(&self) -> bool {
        !matches!(self, Self::Stored(part) if !part.is_small())
    }

    /// If it is the selector's only part, a number above every [`Series::labels_number`].
    pub fn label_count(&self) -> Option<usize> {
        if let Self::Hot(part) = self { Some(part.label_count) } else { None }
    }

    /// If it is the selector's only part, the labels that have each [`Series::labels_number`], in order.
    pub fn numbered_labels(&self) -> impl Iterator<Item = LabelsRef<'_>> {
        let hot = if let Self::Hot(part) = self { Some(part) } else { None };
        hot.into_iter()
            .flat_map(|part| (0..part.label_count as u32).map(|number| part.labels(number)))
    }

    pub fn read(&self) -> SeriesReader<'_> {
        match self {
            Self::Stored(part) => SeriesReader::Stored(part.read().into()),
            Self::Hot(part) => SeriesReader::Hot(part.read()),
        }
    }
}

impl SeriesReader<'_> {
    /// Gives the next series. Yields now and then, so that the caller need not.
    #[inline]
    pub async fn next(&mut self) -> Result<Option<Series<'_>>> {
        self.next_besides(None).await
    }

    /// Has the last series given again later, with no summary standing for its samples at some times.
    pub fn read_again(&mut self, times: Vec<Millis>) {
        // Only a stored series has summaries.
        if let Self::Stored(reader) = self {
            reader.read_again(times);
        }
    }

    /// The next series that was not given to `take_rising`. That gets those which need not be copied to find
    /// the ends of their windows, which is all that a rate looks at.
    #[inline]
    pub async fn next_besides(
        &mut self,
        mut take_rising: TakeRising<'_, '_>,
    ) -> Result<Option<Series<'_>>> {
        match self {
            Self::Stored(reader) => reader.next().await,
            Self::Hot(reader) => {
                while !reader.advance() {
                    budget::give_way().await;
                    if !reader.turn_page(take_rising.as_deref_mut()) {
                        return Ok(None);
                    }
                }
                Ok(Some(reader.series()))
            }
        }
    }
}

fn parts(plan: Arc<Plan>) -> BoxStream<'static, Result<StoredPart>> {
    let slices = plan.slices();
    let is_alone = slices.len() == 1;
    let slice = move |prefixes| Slice { plan: plan.clone(), prefixes, pass: Pass::ALL };
    let first_passes =
        stream::iter(slices).map(move |prefixes| run(slice(prefixes).join(), is_alone));
    let passes = first_passes.buffered(SLICES_AHEAD).map_ok(|(loads, rest)| {
        let later = stream::try_unfold(rest, async |rest: Option<Slice>| match rest {
            Some(rest) => {
                // A pass that finds nothing may have nothing else to wait for.
                tokio::task::yield_now().await;
                rest.join().await.map(Some)
            }
            None => Ok(None),
        });
        stream::iter([Ok(loads)]).chain(later)
    });
    let loads = passes.try_flatten().map_ok(|loads| stream::iter(loads).map(Ok)).try_flatten();
    let fetch = move |load: Load| {
        let is_inline = is_alone && load.is_small();
        run(load.into_parts(), is_inline)
    };
    let parts = loads.map_ok(fetch).try_buffered(LOADS_AHEAD);
    parts.map_ok(|parts| stream::iter(parts).map(Ok)).try_flatten().boxed()
}

/// Runs work in a task of its own, which goes on while its reader is busy, unless it `is_inline`.
fn run<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
    is_inline: bool,
) -> BoxFuture<'static, T> {
    if is_inline { work.boxed() } else { budget::spawn(work).boxed() }
}

/// What is left to read of the series that have some prefixes.
struct Slice {
    plan: Arc<Plan>,
    prefixes: KeySet,
    pass: Pass,
}

impl Slice {
    /// Makes one pass. Returns its loads, not yet fetched, and what it left.
    async fn join(mut self) -> Result<(Vec<Load>, Option<Self>)> {
        loop {
            let plan = &self.plan;
            let places = self.plan.places(&self.prefixes);
            // The indexes of the samples are fetched beside the labels, to save a round trip.
            let opens = (0..).zip(&plan.sources).map(|(number, source)| {
                let of_source = places.iter().filter(|place| place.source == number);
                let prefixes: KeySet = of_source.map(|place| place.prefixes).collect();
                source.open_samples(prefixes.intersect(&self.prefixes), ..)
            });
            let (segments, joined) = futures::try_join!(
                try_join_all(opens.collect::<Vec<_>>()),
                Joined::find(plan, &self.prefixes, &places, self.pass.clone()),
            )?;
            if joined.has_pairs && plan.needs.history_ms + plan.needs.lookahead_ms > 0 {
                self.plan = plan.with_margins().await?;
                continue;
            } else if !joined.recorders.is_empty() && !plan.has_revisions {
                self.plan = plan.with_revisions().await?;
                continue;
            }
            let next = joined.next_pass.clone();
            let loads = Load::plan_all(plan.clone(), segments, joined);
            return Ok((loads, next.map(|pass| Self { pass, ..self })));
        }
    }
}
