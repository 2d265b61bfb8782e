//! Finds the rows of a chunk's column that have a value. Values are far fewer than rows, so only they
//! are hashed and sorted.

use crate::{Column, token::Tokens};

pub(super) struct Postings {
    /// Each token's low half above each code that has it, in order.
    codes: Vec<u64>,
    /// Where each code's rows start, and where the last one's end.
    starts: Vec<u32>,
    rows: Vec<u32>,
}

impl Postings {
    /// With `skips_zero`, values without bytes are left out.
    pub fn of(column: &Column, row_count: usize, tokens: Tokens, skips_zero: bool) -> Self {
        let values = column.values();
        let is_posted = |code: &u32| !skips_zero || !values.bytes(*code).is_empty();
        let mut codes = Vec::with_capacity(values.len());
        for code in (0..values.len() as u32).filter(is_posted) {
            tokens.of_value(values.kind(code), values.bytes(code), |token| {
                codes.push(token.hash << 32 | u64::from(code));
            });
        }
        codes.sort_unstable();

        let codes_of = |row: usize| column.codes(row).iter().copied().filter(is_posted);
        let mut starts = vec![0u32; values.len() + 1];
        (0..row_count).flat_map(codes_of).for_each(|code| starts[code as usize] += 1);
        let mut end = 0;
        for start in &mut starts {
            end += *start;
            *start = end;
        }
        // Each code's place moves from its end to its start.
        let mut rows = vec![0; end as usize];
        for row in (0..row_count).rev() {
            for code in codes_of(row) {
                starts[code as usize] -= 1;
                rows[starts[code as usize] as usize] = row as u32;
            }
        }
        Self { codes, starts, rows }
    }

    /// Adds the rows that may have a token.
    pub fn look_up(&self, hash: u64, out: &mut Vec<u32>) {
        for code in posted(&self.codes, hash).map(|code| code as usize) {
            out.extend_from_slice(
                &self.rows[self.starts[code] as usize..self.starts[code + 1] as usize],
            );
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.codes[..]) + size_of_val(&self.starts[..]) + size_of_val(&self.rows[..])
    }
}

/// The low halves of the sorted `postings` whose high half is the low half of `hash`.
pub(super) fn posted(postings: &[u64], hash: u64) -> impl Iterator<Item = u32> {
    let rest = &postings[postings.partition_point(|&posting| posting < hash << 32)..];
    rest.iter()
        .take_while(move |&&posting| (posting >> 32) as u32 == hash as u32)
        .map(|&posting| posting as u32)
}
