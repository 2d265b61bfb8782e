//! Columns of hex ids and UUIDs.

use memchr::memmem::Finder;
use treering_core::Result;

use super::variable::{Kind, UUID_BYTES};
use crate::{
    Encoder,
    compress::{put_raw, take_blob},
    cursor::{damaged, take_byte},
};

/// Where each group starts without and with dashes, and its length.
const UUID_GROUPS: [(usize, usize, usize); 5] =
    [(0, 0, 8), (8, 9, 4), (12, 14, 4), (16, 19, 4), (20, 24, 12)];

/// Appends a hex id or a UUID as binary. An odd last digit fills both halves of its byte.
#[inline]
pub(super) fn push_binary(id: &[u8], out: &mut Vec<u8>) {
    const ONES: u64 = u64::MAX / 255;
    let undashed;
    let digits = match id.as_array::<UUID_BYTES>() {
        Some(uuid) if uuid[8] == b'-' => {
            undashed = undash(uuid);
            &undashed
        }
        _ => id,
    };
    let (eights, rest) = digits.as_chunks();
    for eight in eights {
        let word = u64::from_le_bytes(*eight);
        let nibbles = (word & (ONES * 15)) + 9 * (word >> 6 & ONES);
        let bytes = (nibbles << 4 | nibbles >> 8) & 0x00ff_00ff_00ff_00ff;
        let pairs = (bytes | bytes >> 8) & 0x0000_ffff_0000_ffff;
        out.extend_from_slice(&((pairs | pairs >> 16) as u32).to_le_bytes());
    }
    let nibble = |digit: u8| (digit & 15) + 9 * (digit >> 6);
    out.extend(rest.chunks(2).map(|pair| nibble(pair[0]) << 4 | nibble(pair[pair.len() - 1])));
}

/// Writes binary ids one byte position at a time, so that a position which holds a counter, a time
/// or a version compresses and a random one is left alone.
pub(super) fn put_ids(ids: &[u8], width: usize, encoder: &mut Encoder, out: &mut Vec<u8>) {
    const MIN_PLANE_ROWS: usize = 64;
    let count = ids.len() / width;
    let mut planes = Vec::with_capacity(ids.len());
    for position in 0..width {
        planes.extend(ids.chunks_exact(width).map(|id| id[position]));
    }
    let split = count >= MIN_PLANE_ROWS;
    out.push(split.into());
    for plane in planes.chunks(if split { count } else { planes.len().max(1) }) {
        if split && looks_random(plane) {
            put_raw(plane, out)
        } else {
            encoder.bytes_at(1, plane, out)
        }
    }
}

fn undash(uuid: &[u8; UUID_BYTES]) -> [u8; 32] {
    let mut digits = [0; 32];
    for (to, from, length) in UUID_GROUPS {
        digits[to..to + length].copy_from_slice(&uuid[from..from + length]);
    }
    digits
}

/// 64 random bytes have about 57 distinct values. With 6 bits of entropy they have about 41.
fn looks_random(plane: &[u8]) -> bool {
    let mut seen = [false; 256];
    plane.iter().take(64).for_each(|&byte| seen[usize::from(byte)] = true);
    seen.iter().filter(|&&seen| seen).count() >= 50
}

/// One column's ids, as binary.
pub(super) struct Ids {
    pub count: usize,
    is_uuid: bool,
    digits: usize,
    /// What turns the digit after 9 into the first letter.
    to_letters: u8,
    /// Every id's first byte, then every id's second, and so on.
    planes: Vec<u8>,
    /// Every id's digits, padded to an even number. Empty until [`Self::spell_all`].
    text: Vec<u8>,
}

impl Ids {
    pub fn decode(input: &mut &[u8], kind: Kind, count: usize) -> Result<Self> {
        let (digits, upper) = kind.hex_digits().ok_or_else(|| damaged("a kind of id"))?;
        let width = digits.div_ceil(2);
        let parts = if take_byte(input)? == 0 { count.min(1) } else { width };
        let mut planes = Vec::with_capacity((count * width).min(input.len()));
        for _ in 0..parts {
            planes.extend_from_slice(&take_blob(input)?);
            if planes.len() > count * width {
                break;
            }
        }
        if planes.len() != count * width {
            return Err(damaged("ids"));
        }
        let to_letters = if upper { b'A' } else { b'a' } - 10 - b'0';
        let is_uuid = matches!(kind, Kind::Uuid { .. });
        Ok(Self { count, is_uuid, digits, to_letters, planes, text: Vec::new() })
    }

    #[inline(always)]
    fn spell(&self, byte: u8) -> [u8; 2] {
        let nibbles = u16::from(byte >> 4) | u16::from(byte & 15) << 8;
        let letters = ((nibbles + 0x0606) >> 4 & 0x0101) * u16::from(self.to_letters);
        (nibbles + 0x3030 + letters).to_le_bytes()
    }

    /// Is quicker than spelling the ids one by one, if most are wanted.
    pub fn spell_all(&mut self) {
        let mut binary = vec![0; self.planes.len()];
        let width = self.digits.div_ceil(2);
        for (position, plane) in self.planes.chunks(self.count.max(1)).enumerate() {
            binary.chunks_exact_mut(width).zip(plane).for_each(|(id, &byte)| id[position] = byte);
        }
        self.text = Vec::from_iter(binary.iter().map(|&byte| self.spell(byte))).into_flattened();
    }

    #[inline]
    pub fn write(&self, index: usize, out: &mut Vec<u8>) {
        let spelt: Vec<_>;
        let digits = if self.text.is_empty() {
            spelt = self.bytes_of(index).map(|byte| self.spell(byte)).collect();
            &spelt.as_flattened()[..self.digits]
        } else {
            &self.text[index * self.digits.next_multiple_of(2)..][..self.digits]
        };
        if !self.is_uuid {
            return out.extend_from_slice(digits);
        }
        let mut uuid = [b'-'; UUID_BYTES];
        for (from, to, length) in UUID_GROUPS {
            uuid[to..to + length].copy_from_slice(&digits[from..from + length]);
        }
        out.extend_from_slice(&uuid);
    }

    fn bytes_of(&self, index: usize) -> impl Iterator<Item = u8> {
        self.planes[index..].iter().step_by(self.count).copied()
    }

    /// The rising positions of the ids that may contain a run of letters and digits.
    pub fn containing(&mut self, run: &Finder<'_>, any_case: bool) -> Vec<usize> {
        if any_case {
            self.to_letters = b'a' - 10 - b'0';
        }
        let stride = self.digits.next_multiple_of(2);
        let sought = run.needle();
        if sought.len() > self.digits || !sought.iter().all(u8::is_ascii_hexdigit) {
            return Vec::new();
        } else if sought.len() == self.digits && !self.is_uuid {
            // A whole id is found by its last byte, which is the least likely to be constant.
            let mut binary = Vec::new();
            push_binary(sought, &mut binary);
            let last_plane = &self.planes[self.planes.len() - self.count..];
            let alike = memchr::memchr_iter(binary[binary.len() - 1], last_plane);
            return alike
                .filter(|&index| self.bytes_of(index).eq(binary.iter().copied()))
                .collect();
        }
        if sought.len() >= 5 {
            // Two of its bytes are whole, whether it begins at an even digit or an odd one.
            let mut found = Vec::new();
            let mut text = Vec::new();
            for skipped in 0..2 {
                let mut pair = Vec::new();
                push_binary(&sought[skipped..skipped + 4], &mut pair);
                let places = memchr::memchr_iter(pair[0], &self.planes);
                let places = places.filter(|at| self.planes.get(at + self.count) == Some(&pair[1]));
                found.extend(places.map(|at| at % self.count));
            }
            found.sort_unstable();
            found.dedup();
            found.retain(|&index| {
                text.clear();
                self.write(index, &mut text);
                run.find(&text).is_some()
            });
            return found;
        }
        self.spell_all();
        let mut found = Vec::new();
        let mut from = 0;
        while let Some(at) = run.find(&self.text[from..]) {
            let index = (from + at) / stride;
            found.push(index);
            from = (index + 1) * stride;
        }
        found
    }
}
