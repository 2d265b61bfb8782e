//! Encodes a column of texts as a Parquet column chunk.
//!
//! The library's writer hashes and compares a text again for each row that repeats it, such as a
//! series' labels. Here a row names its text by number, so each text is looked at once.

use bytes::Bytes;
use foldhash::HashMap;
use parquet::{
    basic::{Compression, Encoding},
    column::{
        page::{CompressedPage, Page, PageWriter},
        writer::ColumnCloseResult,
    },
    file::{
        metadata::ColumnChunkMetaData,
        writer::{SerializedPageWriter, TrackedWrite},
    },
    schema::types::ColumnDescPtr,
};
use treering_core::{Error, Result};

use crate::{
    page::{BATCH_ROWS, Turns},
    unwritable,
};

/// One of a column's texts, which further rows can repeat without a copy.
#[derive(Clone, Copy, Default)]
pub struct Text(u32);

#[derive(Default)]
pub(crate) struct Texts {
    characters: String,
    /// Where each text ends in `characters`.
    ends: Vec<usize>,
    /// The text of each row that is not null.
    pub rows: Vec<Text>,
}

/// The distinct texts of a column, in Parquet's plain encoding.
#[derive(Default)]
struct Dictionary {
    plain: Vec<u8>,
    entries: u32,
    /// The entry of each [`Text`].
    codes: Vec<u32>,
}

impl Texts {
    #[inline]
    pub fn keep(&mut self, append: impl FnOnce(&mut String)) -> Text {
        append(&mut self.characters);
        self.ends.push(self.characters.len());
        Text(self.ends.len() as u32 - 1)
    }

    pub fn memory_bytes(&self) -> usize {
        self.characters.len() + size_of_val(&*self.ends) + size_of_val(&*self.rows)
    }

    fn get(&self, Text(number): Text) -> &[u8] {
        let start = number.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        &self.characters.as_bytes()[start..self.ends[number as usize]]
    }

    async fn dictionary(&self, turns: &mut Turns<'_>) -> Result<Dictionary> {
        let mut dictionary = Dictionary::default();
        let mut known = HashMap::default();
        for number in 0..self.ends.len() {
            let text = self.get(Text(number as u32));
            let code = *known.entry(text).or_insert_with(|| {
                push_plain(&mut dictionary.plain, text);
                dictionary.entries += 1;
                dictionary.entries - 1
            });
            dictionary.codes.push(code);
            if (number + 1) % BATCH_ROWS == 0 {
                turns.end().await?;
            }
        }
        Ok(dictionary)
    }

    /// `levels` has 0 for each null, and 1 for each other row.
    pub async fn encode(
        &self,
        levels: &[i16],
        described: ColumnDescPtr,
        repeats: bool,
        turns: &mut Turns<'_>,
    ) -> Result<(Bytes, ColumnCloseResult)> {
        let mut chunk = Chunk::new();
        let dictionary = if repeats { Some(self.dictionary(turns).await?) } else { None };
        if let Some(Dictionary { plain, entries, .. }) = &dictionary {
            chunk.write_page(plain, |buf| Page::DictionaryPage {
                buf,
                num_values: *entries,
                encoding: Encoding::PLAIN,
                is_sorted: false,
            })?;
        }
        let data_offset = chunk.out.bytes_written();
        let encoding = if repeats { Encoding::RLE_DICTIONARY } else { Encoding::PLAIN };
        let mut rest = &self.rows[..];
        let mut page = Vec::new();
        for levels in levels.chunks(BATCH_ROWS) {
            let rows;
            (rows, rest) = rest.split_at(levels.iter().filter(|&&level| level == 1).count());
            self.fill_page(&mut page, levels, rows, dictionary.as_ref());
            chunk.write_page(&page, |buf| Page::DataPage {
                buf,
                num_values: levels.len() as u32,
                encoding,
                def_level_encoding: Encoding::RLE,
                rep_level_encoding: Encoding::RLE,
                statistics: None,
            })?;
            turns.end().await?;
        }
        let bytes = Bytes::from(chunk.out.into_inner().map_err(unwritable)?);
        let metadata = ColumnChunkMetaData::builder(described)
            .set_compression(Compression::SNAPPY)
            .set_encodings(vec![Encoding::PLAIN, Encoding::RLE, encoding])
            .set_num_values(levels.len() as i64)
            .set_total_compressed_size(bytes.len() as i64)
            .set_total_uncompressed_size(chunk.uncompressed_bytes as i64)
            .set_dictionary_page_offset(repeats.then_some(0))
            .set_data_page_offset(data_offset as i64);
        let closed = ColumnCloseResult {
            bytes_written: bytes.len() as u64,
            rows_written: levels.len() as u64,
            metadata: metadata.build().map_err(unwritable)?,
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        Ok((bytes, closed))
    }

    /// A data page is the length of its levels, the levels, and then the values.
    fn fill_page(
        &self,
        page: &mut Vec<u8>,
        levels: &[i16],
        rows: &[Text],
        dictionary: Option<&Dictionary>,
    ) {
        let mut runs = Vec::new();
        push_runs(&mut runs, levels, 1, |level| level as u32);
        page.clear();
        push_plain(page, &runs);
        let Some(Dictionary { entries, codes, .. }) = dictionary else {
            return rows.iter().for_each(|&text| push_plain(page, self.get(text)));
        };
        let width = (entries.checked_ilog2().unwrap_or(0) + 1).div_ceil(8);
        page.push(8 * width as u8);
        push_runs(page, rows, width as usize, |Text(number)| codes[number as usize]);
    }
}

fn push_plain(out: &mut Vec<u8>, bytes: &[u8]) {
    out.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
    out.extend_from_slice(bytes);
}

/// Parquet's run-length encoding: twice a run's length as a varint, and its value in `width` bytes.
fn push_runs<T: Copy>(out: &mut Vec<u8>, items: &[T], width: usize, value: impl Fn(T) -> u32) {
    for run in items.chunk_by(|&one, &next| value(one) == value(next)) {
        let mut header = 2 * run.len();
        while header >= 0x80 {
            out.push(header as u8 | 0x80);
            header >>= 7;
        }
        out.push(header as u8);
        out.extend_from_slice(&value(run[0]).to_le_bytes()[..width]);
    }
}

struct Chunk {
    out: TrackedWrite<Vec<u8>>,
    uncompressed_bytes: usize,
    snappy: snap::raw::Encoder,
}

impl Chunk {
    fn new() -> Self {
        let snappy = snap::raw::Encoder::new();
        Self { out: TrackedWrite::new(Vec::new()), uncompressed_bytes: 0, snappy }
    }

    fn write_page(&mut self, plain: &[u8], describe: impl FnOnce(Bytes) -> Page) -> Result<()> {
        if plain.len() > 1 << 30 {
            return Err(Error::Limit("a page of Parquet would have over 1 GiB".into()));
        }
        let packed = self.snappy.compress_vec(plain).map_err(|error| unwritable(error.into()))?;
        let page = CompressedPage::new(describe(packed.into()), plain.len());
        let written = SerializedPageWriter::new(&mut self.out).write_page(page);
        self.uncompressed_bytes += written.map_err(unwritable)?.uncompressed_size;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use parquet::{
        file::reader::{FileReader, SerializedFileReader},
        record::Field,
    };
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use treering_core::{Query, Signal};

    use crate::{Columns, Page};

    /// `line` is plain and `metadata` has a dictionary, whose codes here take one to three bytes.
    #[test]
    fn the_library_reads_back_random_texts_repeats_and_nulls() {
        let rng = &mut StdRng::seed_from_u64(1);
        let shapes = [
            (1, 1, 0.0),
            (5000, 1, 0.0),
            (5000, 9, 1.0),
            (2048, 256, 0.3),
            (150_000, u32::MAX, 0.01),
        ];
        for (count, distinct, null_share) in shapes {
            let wanted = Columns::named(Signal::Logs, "line,metadata").unwrap();
            let mut page = Page::new(&Query::default(), wanted);
            let mut expected = vec![Vec::new(); count];
            for column in &mut page.columns()[2..] {
                let mut kept = Vec::new();
                for row in &mut expected {
                    if rng.random_bool(null_share) {
                        column.null();
                        row.push(Field::Null);
                        continue;
                    }
                    let is_new = kept.is_empty() || rng.random_bool(0.7);
                    if is_new {
                        let number = rng.random_range(0..distinct);
                        let text = format!("é{number}").repeat(number.min(1 + number % 3) as usize);
                        kept.push((column.keep(|out| out.push_str(&text)), text));
                    }
                    let place =
                        if is_new { kept.len() - 1 } else { rng.random_range(0..kept.len()) };
                    let (number, text) = &kept[place];
                    column.repeat(number);
                    row.push(Field::Str(text.clone()));
                }
            }
            let file = futures::executor::block_on(page.finish()).unwrap();
            let file = SerializedFileReader::new(file).unwrap();
            let rows = file.get_row_iter(None).unwrap().map(|row| {
                Vec::from_iter(row.unwrap().into_columns().into_iter().map(|(_, field)| field))
            });
            assert!(rows.eq(expected), "{count} rows of {distinct} texts");
        }
    }
}
