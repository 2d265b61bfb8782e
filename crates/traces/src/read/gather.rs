//! Finds every span of some keys, in any epoch, through the trace index.

use foldhash::HashSet;
use futures::future::try_join_all;
use treering_core::{Charge, FileMeta, Key, KeyRange, KeySet, Query, Result, TimeRange};
use treering_engine::Shard;
use treering_files::Files;

use super::{
    Hits, Reader,
    extract::{Detail, Wish, extract, name_traces},
    prune::Pruner,
    snapshots,
};
use crate::{
    Field, Filter,
    head::{Answer, Wanted},
    index::{first_indexed, is_spare, is_spare_of, keys_within, look_up},
    part::Part,
    rows::Rows,
    segment::{stored::Stored, trace_table::Census},
    source::RowSource,
    summary::{FLUSHED, FORMAT_1_SEGMENT, INDEX, Summary, has_spans, is_loss},
};

impl Reader {
    /// The spans in `time` of the traces that have one of `keys`, with repeats.
    pub(super) async fn gather(
        &self,
        keys: Vec<Key>,
        time: TimeRange,
        detail: Detail<'_>,
    ) -> Result<Vec<Hits>> {
        self.gather_wished(keys, &Wish { time, ..Wish::every_span(detail) }).await
    }

    /// The traces' spans that pass, at any time, from only the blocks that the indexes
    /// leave. Unless the filter is `All`, a parent's id may be any number but 0.
    pub(super) async fn gather_passing(
        &self,
        keys: Vec<Key>,
        filter: &Filter,
        fields: &[Field],
    ) -> Result<Vec<Hits>> {
        self.gather_wished(keys, &Wish { filter, ..Wish::every_span(Detail::Fields(fields)) }).await
    }

    async fn gather_wished(&self, mut keys: Vec<Key>, wish: &Wish<'_>) -> Result<Vec<Hits>> {
        let time = wish.time.intersect(self.reach);
        let tested;
        let detail = match wish.detail {
            Detail::Fields(fields) if *self.visible != Filter::All => {
                tested = self.visible.fields_with(fields);
                Detail::Fields(&tested)
            }
            detail => detail,
        };
        keys.retain(|&key| self.shard.keys.contains(key));
        keys.sort_unstable();
        keys.dedup();
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let points = keys.iter().map(|&key| KeyRange::new(key, key)).collect();
        let shard = Shard { keys: points, ..self.shard.clone() };
        let each =
            snapshots(&shard, time, &Wanted::Rows).await?.into_iter().map(|(snapshot, head)| {
                let keys = keys_within(&keys, snapshot.bounds.keys);
                let time = time.intersect(snapshot.bounds.time);
                async move {
                    let wish = Wish { time, detail, ..wish.clone() };
                    let erased = snapshot.erased.traces();
                    let keys =
                        Vec::from_iter(keys.iter().copied().filter(|&key| !erased.contains(key)));
                    let mut all =
                        stored_spans(self.query(), (&snapshot.files, &snapshot.list), &keys, &wish)
                            .await?;
                    if let Some(mut hits) = unflushed_spans(self.query(), head)? {
                        hits.narrow(wish.filter)?;
                        all.push(hits);
                    }
                    // Only now, since a parent is found by its rank among all the spans of its trace.
                    all.iter_mut().try_for_each(|hits| hits.narrow(&self.visible))?;
                    all.retain_mut(|hits| {
                        hits.source.frame().narrow_to(time, &mut hits.rows);
                        !hits.rows.is_empty()
                    });
                    Result::<_>::Ok(all)
                }
            });
        Ok(try_join_all(each).await?.into_iter().flatten().collect())
    }
}

pub(super) fn unflushed_spans(query: &Query, head: Answer) -> Result<Option<Hits>> {
    let mut all = Rows::default();
    let mut charge = Charge::new(query);
    head.parts.iter().try_for_each(|part| Part::open(part)?.read_into(&mut all, |_, _| true))?;
    charge.add(all.memory_bytes())?;
    let rows: Vec<_> = (0..all.rows.len() as u32).collect();
    let source = || std::sync::Arc::new(RowSource { charge, ..RowSource::new(all) });
    Ok((!rows.is_empty()).then(|| Hits { source: source(), rows }))
}

/// A file that has some keys, each after its block if the file is a flush's.
pub(crate) type Located<'a> = (&'a FileMeta, Vec<(u64, Key)>);

/// The files of `list` that may have spans of `keys`, which rise, in `time`.
pub(crate) async fn locate_files<'a>(
    files: &Files,
    list: &[&'a FileMeta],
    keys: &[Key],
    time: TimeRange,
) -> Result<Vec<Located<'a>>> {
    let within = list.iter().filter(|file| file.time.overlaps(time) && !is_spare(file));
    let (flushed, others): (Vec<&FileMeta>, Vec<_>) = within.partition(|file| file.kind == FLUSHED);
    let of_flushed = flushed
        .iter()
        .map(|&file| async move { Ok((file, look_up_flushed(files, list, file, keys).await?)) });
    let of_others = others.iter().map(|file| async move {
        match look_up(files, file, keys).await {
            _ if file.size == 0 => Ok(None),
            Err(error) if file.kind == INDEX && is_loss(&error) => Ok(None),
            found => found.map(Some),
        }
    });
    let (mut located, answers): (Vec<_>, _) =
        futures::try_join!(try_join_all(of_flushed), try_join_all(of_others))?;
    let lost = others.iter().zip(&answers).filter(|(_, found)| found.is_none());
    let unindexed = Vec::from_iter(lost.map(|(index, _)| index.time));
    let mut found = Vec::from_iter(answers.into_iter().flatten().flatten());
    found.sort_unstable();
    let first_indexed = first_indexed(list.iter().copied());
    for file in others.into_iter().filter(|file| has_spans(file)) {
        let from = &found[found.partition_point(|&(sequence, _)| sequence < file.sequence)..];
        // A segment can tell for itself which traces it has. An index only spares asking it.
        if file.level > 0
            && (file.sequence < first_indexed
                || unindexed.iter().any(|&time| file.time.overlaps(time)))
        {
            let candidates = keys_within(keys, file.keys).iter().map(|&key| (file.sequence, key));
            located.push((file, candidates.collect()));
        } else if !from.is_empty() {
            let last_sequence = Summary::of(files, file)?.last_sequence;
            located.push((
                file,
                from.iter().take_while(|entry| entry.0 <= last_sequence).copied().collect(),
            ));
        }
    }
    located.retain(|(_, keys)| !keys.is_empty());
    Ok(located)
}

/// A lost flush fails the look-up unless its spare index says that it has none of the keys.
async fn look_up_flushed(
    files: &Files,
    list: &[&FileMeta],
    file: &FileMeta,
    keys: &[Key],
) -> Result<Vec<(u64, Key)>> {
    let found = look_up(files, file, keys).await;
    if found.as_ref().is_err_and(is_loss)
        && let Some(spare) = list.iter().find(|other| is_spare_of(file, other))
        && look_up(files, spare, keys).await?.is_empty()
    {
        return Ok(Vec::new());
    }
    found
}

/// What stands for the located keys in a section's blocks, and the blocks that may have them.
pub(crate) async fn locate_blocks(
    stored: &Stored,
    located: &[(u64, Key)],
    time: TimeRange,
) -> Result<(HashSet<Key>, Vec<u32>)> {
    let keys: HashSet<_> = located.iter().map(|&(_, key)| key).collect();
    let entries = &stored.section().blocks;
    // A parent's rank counts all the spans of its trace, whatever their time.
    if let Some(traces) = stored.traces() {
        return traces.locate(&keys).await;
    }
    let mut blocks: Vec<u32> = if stored.file().kind == FORMAT_1_SEGMENT {
        let mut sorted = Vec::from_iter(keys.iter().copied());
        sorted.sort_unstable();
        let has = |range| !keys_within(&sorted, range).is_empty();
        (0..)
            .zip(entries)
            .filter(|(_, entry)| entry.keys.is_none_or(has))
            .map(|(block, _)| block)
            .collect()
    } else {
        let first = stored.first_block() as u64;
        let in_section = located.iter().filter_map(|(block, _)| block.checked_sub(first));
        in_section.filter(|&block| block < entries.len() as u64).map(|block| block as u32).collect()
    };
    blocks.sort_unstable();
    blocks.dedup();
    blocks.retain(|&block| stored.entry(block).time.overlaps(time));
    Ok((keys, blocks))
}

pub(crate) async fn stored_spans(
    query: &Query,
    (files, list): (&Files, &[FileMeta]),
    keys: &[Key],
    wish: &Wish<'_>,
) -> Result<Vec<Hits>> {
    let time = wish.time;
    let pruner = &(*wish.filter != Filter::All).then(|| Pruner::new(wish.filter));
    let list = Vec::from_iter(list);
    let located = locate_files(files, &list, keys, time).await?;
    let count = list.iter().filter(|file| has_spans(file) && file.time.overlaps(time)).count();
    query.record(|stats| {
        stats.files_pruned += (count - located.len()) as u64;
        stats.files_read += located.len() as u64;
    });
    let each = located.iter().map(|(file, located)| async move {
        let sections = Stored::open(files, file).await?;
        let of_tenant = sections.iter().filter(|stored| stored.section().tenant == *query.tenant());
        try_join_all(
            of_tenant.map(|stored| section_spans(query, stored, located, wish, pruner.as_ref())),
        )
        .await
    });
    Ok(try_join_all(each).await?.into_iter().flatten().flatten().collect())
}

async fn section_spans(
    query: &Query,
    stored: &Stored,
    located: &[(u64, Key)],
    wish: &Wish<'_>,
    pruner: Option<&Pruner>,
) -> Result<Vec<Hits>> {
    let (traces, mut blocks) = locate_blocks(stored, located, wish.time).await?;
    if let Some(pruner) = pruner {
        let possible = pruner.blocks(stored, &KeySet::all(), wish.time).await?;
        blocks
            .retain(|block| possible.binary_search_by_key(block, |candidate| candidate.0).is_ok());
    }
    let wish = Wish { traces: Some(&traces), time: TimeRange::ALL, ..wish.clone() };
    let mut extracts = extract(query, stored, &blocks, &wish).await?;
    name_traces(stored, &mut extracts).await?;
    // Ranks count every span of a trace, so they cannot be resolved among those that pass a filter.
    if pruner.is_none() && extracts.iter().any(|extract| extract.frame.has_ranked_parents()) {
        let mut census = Census::default();
        extracts.iter().for_each(|extract| census.add(&extract.frame));
        let ids = census.finish().await;
        for extract in &mut extracts {
            extract.frame.find_parents(&ids).map_err(|error| stored.blame(error))?;
        }
    }
    Ok(extracts.into_iter().map(|extract| extract.into_hits()).collect())
}
