//! Merges segments by key, a few blocks at a time. This joins the pieces of each trace, drops
//! repeats, and spreads the cost of the dictionaries over more spans.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use treering_columns::{Effort, cursor::damaged};
use treering_core::{FileMeta, FileWriter, Files, Key, Result, Timestamp};

use crate::{
    head::LATE_NANOS,
    rows::{Row, Rows},
    segment::{
        block::{Block, BlockSource, Translation},
        dictionary::Dictionary,
        directory::{BlockEntry, Directory, Section},
        writer::{SectionWriter, SegmentWriter},
    },
    summary::Summary,
};

const FETCH_BYTES: u32 = 4 << 20;
const SECTIONS_OPENED_AHEAD: usize = 8;
/// Past this, a trace is written in pieces, and repeats between them are left to readers.
const MAX_HELD_BYTES: usize = 256 << 20;

/// Expands a section's blocks in order.
pub(crate) struct SectionReader<'a> {
    files: &'a Files,
    file: &'a FileMeta,
    tenant_seed: u64,
    dictionary: Arc<Dictionary>,
    translation: Translation,
    unread: &'a [BlockEntry],
    fetched: VecDeque<Bytes>,
}

impl<'a> SectionReader<'a> {
    pub async fn open(files: &'a Files, file: &'a FileMeta, section: &'a Section) -> Result<Self> {
        let (dictionary, fetched) = futures::try_join!(
            section.dictionary(files, file),
            fetch(files, file, &section.blocks)
        )?;
        let (tenant_seed, translation) = (section.tenant.seed(), Translation::new(&dictionary));
        Ok(Self {
            files,
            file,
            tenant_seed,
            dictionary,
            translation,
            unread: &section.blocks,
            fetched,
        })
    }

    /// Adds the next block's spans to `out`, whose catalog must be the same in every call.
    pub async fn expand_next(&mut self, out: &mut Rows) -> Result<()> {
        if self.fetched.is_empty() {
            self.fetched = fetch(self.files, self.file, self.unread).await?;
        }
        let next = self.unread.split_off_first().zip(self.fetched.pop_front());
        let expanded = next.ok_or_else(|| damaged("a missing block")).and_then(|(entry, bytes)| {
            let block =
                Block::decode(&bytes, &self.dictionary, self.tenant_seed, entry.first_span)?;
            let source =
                BlockSource { block: Arc::new(block), dictionary: self.dictionary.clone() };
            let rows: Vec<_> = (0..source.frame().len() as u32).collect();
            source.expand(&rows, &mut self.translation, out)
        });
        expanded.map_err(|error| self.files.blame(self.file, error))
    }

    fn next_key(&self) -> Option<Key> {
        self.unread.first().map(|entry| entry.keys.first)
    }
}

async fn fetch(files: &Files, file: &FileMeta, blocks: &[BlockEntry]) -> Result<VecDeque<Bytes>> {
    let extents = blocks.iter().map(|entry| entry.extent);
    let near = extents.take_while(|e| e.offset.wrapping_sub(blocks[0].extent.offset) < FETCH_BYTES);
    let extents: Vec<_> = near.collect();
    Ok(files.blocks(file, &extents).await?.into())
}

/// Writes one segment with every span of `inputs`. `next` gives its level and sequence.
pub(crate) async fn merge_segments(
    files: &Files,
    inputs: &[FileMeta],
    next: FileMeta,
    out: &FileWriter,
) -> Result<FileMeta> {
    let directories = try_join_all(inputs.iter().map(|file| Directory::read(files, file))).await?;
    let (mut main_start, mut last_sequence) = (Timestamp::MAX, 0);
    for file in inputs {
        let summary = Summary::of(files, file)?;
        main_start = main_start.min(summary.main_start);
        last_sequence = last_sequence.max(summary.last_sequence);
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (file, directory) in inputs.iter().zip(&directories) {
        for section in &directory.sections {
            let late = section.late && section.time.start < main_start.plus_nanos(-LATE_NANOS);
            groups.entry((&section.tenant, late)).or_default().push((file, section));
        }
    }

    let mut segment = SegmentWriter::new(Effort::Tight);
    let opening: Vec<_> = (groups.iter())
        .map(|(&group, sections)| {
            let each =
                sections.iter().map(|(file, section)| SectionReader::open(files, file, section));
            try_join_all(each).map(move |readers| readers.map(|readers| (group, readers))).boxed()
        })
        .collect();
    let mut opened = stream::iter(opening).buffered(SECTIONS_OPENED_AHEAD);
    while let Some(((tenant, late), readers)) = opened.try_next().await? {
        merge_sections(readers, segment.section(tenant, late)).await?;
    }
    let (file, meta, summary) = segment.finish();
    let meta = FileMeta { level: next.level, sequence: next.sequence, ..meta };
    out.put(file, Summary { last_sequence, ..summary }.attach_to(meta)).await
}

async fn merge_sections(
    mut readers: Vec<SectionReader<'_>>,
    mut out: SectionWriter<'_>,
) -> Result<()> {
    let (mut all, mut ready) = (Rows::default(), Vec::<Row>::new());
    // Each expanded block's buffer, and its rows that are not written yet.
    let (mut waiting, mut held_bytes) = (Vec::<(usize, VecDeque<Row>)>::new(), 0);
    loop {
        let open = readers.iter_mut().filter(|reader| reader.next_key().is_some());
        let Some(reader) = open.min_by_key(|reader| reader.next_key()) else { break };
        reader.expand_next(&mut all).await?;
        held_bytes += all.buffers.last().map_or(0, Bytes::len);
        waiting.push((all.buffers.len() - 1, std::mem::take(&mut all.rows).into()));

        // No unread block has a key below the frontier.
        let frontier = readers.iter().filter_map(SectionReader::next_key).min();
        let is_full = held_bytes > MAX_HELD_BYTES;
        let is_ready =
            |row: &Row| frontier.is_none_or(|f| row.key < f || (is_full && row.key == f));
        for (_, rows) in &mut waiting {
            ready.extend(rows.drain(..rows.partition_point(is_ready)));
        }
        ready.sort_by_key(|row| row.key);
        out.write(&all, &ready);
        ready.clear();
        for (buffer, _) in waiting.extract_if(.., |(_, rows)| rows.is_empty()) {
            held_bytes -= std::mem::take(&mut all.buffers[buffer]).len();
        }
        tokio::task::yield_now().await;
    }
    out.finish();
    Ok(())
}
