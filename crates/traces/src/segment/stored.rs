//! Fetches and decodes the blocks of a section, whichever kind of file has it.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use treering_columns::{cursor::damaged, decode_bytes};
use treering_core::{Extent, FileMeta, Result, wire};
use treering_files::Files;

use super::{
    block::{Block, BlockSource},
    dictionary::Dictionary,
    directory::{BlockEntry, Directory, Section},
    row_block::{self, Front, expand},
    trace_table::TraceReader,
};
use crate::{
    Column, Field, Filter, Place, Test, Values,
    rows::Rows,
    service::ODD_SERVICE,
    source::{Frame, Source},
    summary::{FLUSHED, FORMAT_1_SEGMENT, SEGMENT},
};

/// A section, and the file that has it.
#[derive(Clone)]
pub(crate) struct Stored {
    file: Arc<(Files, FileMeta)>,
    directory: Arc<Directory>,
    position: usize,
}

/// A block that can be decoded without a request.
pub(crate) struct Fetched {
    pub block: u32,
    front: Piece<Block>,
    values: Option<Bytes>,
    dictionary: Option<Piece<Dictionary>>,
}

pub(crate) type LastDictionary = Option<(Extent, Arc<Dictionary>)>;

enum Piece<T> {
    Decoded(Arc<T>),
    Bytes(Bytes),
}

pub(crate) enum Decoded {
    Rows(Arc<Front>, Option<Bytes>),
    Trees(StoredBlock),
}

impl Stored {
    pub async fn open(files: &Files, file: &FileMeta) -> Result<Vec<Self>> {
        let directory = Directory::read(files, file).await?;
        let file = Arc::new((files.clone(), file.clone()));
        let each = (0..directory.sections.len()).map(|position| Self {
            file: file.clone(),
            directory: directory.clone(),
            position,
        });
        Ok(each.collect())
    }

    pub fn files(&self) -> &Files {
        &self.file.0
    }

    pub fn file(&self) -> &FileMeta {
        &self.file.1
    }

    pub fn section(&self) -> &Section {
        &self.directory.sections[self.position]
    }

    pub fn entry(&self, block: u32) -> &BlockEntry {
        &self.section().blocks[block as usize]
    }

    /// How many of the file's blocks lie in earlier sections.
    pub fn first_block(&self) -> usize {
        self.directory.sections[..self.position].iter().map(|section| section.blocks.len()).sum()
    }

    /// Tells it from the other sections that are open.
    pub fn identity(&self) -> (usize, usize) {
        (Arc::as_ptr(&self.file).addr(), self.position)
    }

    pub fn blame(&self, error: treering_core::Error) -> treering_core::Error {
        self.files().blame(self.file(), error)
    }

    pub fn has_field(&self, field: &Field) -> bool {
        match self.file().kind {
            FORMAT_1_SEGMENT => self.section().fields.contains(field),
            _ => self.section().fields.binary_search(field).is_ok(),
        }
    }

    /// Present if the blocks number their traces, and rank the parents that they do not hold.
    pub fn traces(&self) -> Option<TraceReader<'_>> {
        let Section { traces: table, tenant, .. } = self.section();
        let (files, file) = &*self.file;
        (file.kind == SEGMENT).then(|| TraceReader {
            table,
            files,
            file,
            tenant_seed: tenant.seed(),
        })
    }

    /// Whether the field can be read without the block's values.
    pub fn is_in_front(&self, block: u32, field: &Field) -> bool {
        match self.file().kind {
            FLUSHED if field.is_service() => *self.entry(block).services.start() != ODD_SERVICE,
            FLUSHED => field.place == Place::StatusCode,
            _ => field.is_in_front() || !self.has_field(field),
        }
    }

    /// Fetches what the cache lacks of some blocks, in as few requests as is worthwhile.
    pub async fn fetch(
        &self,
        blocks: &[u32],
        wants_values: impl Fn(u32) -> bool,
    ) -> Result<Vec<Fetched>> {
        let (files, file) = &*self.file;
        let mut extents = Vec::new();
        let mut known = Vec::with_capacity(blocks.len());
        for &block in blocks {
            let entry = self.section().blocks.get(block as usize);
            let entry = entry.ok_or_else(|| self.blame(damaged("a block's number")))?;
            let mut front = None;
            let mut dictionary = None;
            if file.kind != FLUSHED {
                front = files.derived(file, entry.front, 0);
                dictionary = files.derived(file, entry.dictionary, 0);
                extents.extend(dictionary.is_none().then_some(entry.dictionary));
            }
            extents.extend(front.is_none().then_some(entry.front));
            extents.extend(
                (file.kind != FORMAT_1_SEGMENT && wants_values(block)).then_some(entry.values),
            );
            known.push((block, entry, front, dictionary));
        }
        extents.sort_unstable_by_key(|extent| (extent.offset, extent.length));
        extents.dedup();
        let bytes = files.blocks(file, &extents).await?;
        let bytes: HashMap<Extent, Bytes> = extents.into_iter().zip(bytes).collect();
        let each = known.into_iter().map(|(block, entry, front, dictionary)| {
            let stored = |extent| bytes.get(&extent).cloned();
            Fetched {
                block,
                front: front.map_or_else(
                    || Piece::Bytes(stored(entry.front).unwrap_or_default()),
                    Piece::Decoded,
                ),
                values: stored(entry.values),
                dictionary: dictionary
                    .map(Piece::Decoded)
                    .or_else(|| stored(entry.dictionary).map(Piece::Bytes)),
            }
        });
        Ok(each.collect())
    }

    /// `None` if no span can pass the filter. `last` spares a series of blocks their dictionary.
    pub fn decode(
        &self,
        fetched: Fetched,
        filter: &Filter,
        last: &mut LastDictionary,
    ) -> Result<Option<Decoded>> {
        let Fetched { block, front, values, dictionary } = fetched;
        let (files, file) = &*self.file;
        let entry = self.entry(block);
        let seed = self.section().tenant.seed();
        let dictionary = match (dictionary, &front, last.take()) {
            (_, Piece::Bytes(front), _) if file.kind == FLUSHED => {
                let front = match files.derived(file, entry.front, 0) {
                    Some(front) => front,
                    None => files.keep_derived(file, entry.front, 0, Front::decode(front, seed)?),
                };
                return Ok(Some(Decoded::Rows(front, values)));
            }
            (Some(Piece::Decoded(dictionary)), ..) => dictionary,
            (.., Some((extent, dictionary))) if extent == entry.dictionary => dictionary,
            (Some(Piece::Bytes(bytes)), ..) => match files.derived(file, entry.dictionary, 0) {
                Some(dictionary) => dictionary,
                None => {
                    files.keep_derived(file, entry.dictionary, 0, self.decode_dictionary(&bytes)?)
                }
            },
            (None, ..) => return Err(damaged("a dictionary")),
        };
        *last = Some((entry.dictionary, dictionary.clone()));
        let block = match front {
            Piece::Decoded(block) => block,
            Piece::Bytes(_) if !self.may_pass(filter, &dictionary, entry, values.as_ref())? => {
                return Ok(None);
            }
            Piece::Bytes(bytes) => {
                let seed = (file.kind == FORMAT_1_SEGMENT).then_some(seed);
                let block = Block::decode(&bytes, &dictionary, seed, entry.first_span)?;
                files.keep_derived(file, entry.front, 0, block)
            }
        };
        let source = BlockSource { block, dictionary, values: values.unwrap_or_default() };
        Ok(Some(Decoded::Trees(StoredBlock {
            source,
            file: self.file.clone(),
            front: entry.front,
        })))
    }

    fn decode_dictionary(&self, mut input: &[u8]) -> Result<Dictionary> {
        let fields = match self.file().kind {
            FORMAT_1_SEGMENT => self.section().fields.clone(),
            _ => wire::decode(&decode_bytes(&mut input)?)?,
        };
        Dictionary::decode(input, &fields)
    }

    /// Tests a block without decoding its trees. A value is in the dictionary, or among its literals.
    fn may_pass(
        &self,
        filter: &Filter,
        dictionary: &Dictionary,
        entry: &BlockEntry,
        values: Option<&Bytes>,
    ) -> Result<bool> {
        let (files, file) = &*self.file;
        let mut failure = Ok(());
        let verdict = filter.is_possible(&mut |field: &Field, test: &Test| {
            let Some(id) = dictionary.column_of(field) else { return false };
            let literals = |values| match files.derived::<Values>(file, entry.values, id as u32) {
                Some(literals) => Ok(literals),
                None => Block::literals(values, id)
                    .map(|new| files.keep_derived(file, entry.values, id as u32, new)),
            };
            match values.filter(|_| !field.is_in_front()) {
                _ if test.passes_any(&dictionary.columns[id].values) => true,
                None => !field.place.in_origin(),
                Some(values) => literals(values)
                    .map_err(|error| failure = Err(error))
                    .is_ok_and(|literals| test.passes_any(&literals)),
            }
        });
        failure.map(|()| verdict)
    }
}

impl Decoded {
    pub fn frame(&self) -> &Frame {
        match self {
            Self::Rows(front, _) => &front.frame,
            Self::Trees(block) => block.frame(),
        }
    }

    /// Adds the spans at `rows`, which rise. The block must have been fetched with its values.
    pub fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()> {
        match self {
            Self::Rows(front, values) => {
                expand(&front.frame, values.as_deref().unwrap_or_default(), rows, out)
            }
            Self::Trees(StoredBlock { source, .. }) => source.expand(rows, out),
        }
    }
}

/// A block of rows with its values, whose columns are kept in the cache. It is decompressed
/// for the first column that is not there.
pub(crate) struct ScannedRows<'a> {
    pub stored: &'a Stored,
    pub block: u32,
    pub front: &'a Front,
    pub values: &'a [u8],
    pub plain: OnceLock<Result<Vec<u8>>>,
}

impl Source for ScannedRows<'_> {
    fn frame(&self) -> &Frame {
        &self.front.frame
    }

    fn column(&self, field: &Field) -> Result<Arc<Column>> {
        let Self { stored, block, front, values, plain } = self;
        if stored.is_in_front(*block, field) {
            return front.column(field);
        }
        let Ok(id) = stored.section().fields.binary_search(field) else {
            return Ok(Arc::default());
        };
        let (files, file) = &*stored.file;
        let extent = stored.entry(*block).front;
        if let Some(column) = files.derived(file, extent, id as u32) {
            return Ok(column);
        }
        let plain = plain.get_or_init(|| decode_bytes(&mut &values[..]));
        let plain = plain.as_ref().map_err(Clone::clone)?;
        let column = row_block::column(field, plain, front.frame.len())?;
        Ok(files.keep_derived(file, extent, id as u32, column))
    }
}

/// A block of trees, whose columns are kept in the cache.
pub(crate) struct StoredBlock {
    source: BlockSource,
    file: Arc<(Files, FileMeta)>,
    front: Extent,
}

impl Source for StoredBlock {
    fn frame(&self) -> &Frame {
        self.source.frame()
    }

    fn column(&self, field: &Field) -> Result<Arc<Column>> {
        let Some(id) = self.source.dictionary.column_of(field) else { return Ok(Arc::default()) };
        let (files, file) = &*self.file;
        match files.derived(file, self.front, id as u32) {
            Some(column) => Ok(column),
            None => Ok(files.keep_derived(file, self.front, id as u32, self.source.column(id)?)),
        }
    }
}
