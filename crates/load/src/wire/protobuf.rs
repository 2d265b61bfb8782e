//! Writes protobuf fields straight into a buffer. Building `prost` messages first would allocate for every label.

use prost::encoding::{WireType, encode_varint, encoded_len_varint};

/// Field numbers are below 16, so that a key is one byte.
pub trait Fields {
    fn varint(&mut self, field: u8, value: u64);
    fn fixed64(&mut self, field: u8, value: u64);
    fn bytes(&mut self, field: u8, value: impl AsRef<[u8]>);
    /// A nested message, or a packed list, that `fill` writes.
    fn message(&mut self, field: u8, fill: impl FnOnce(&mut Self));
    /// Writes a nested message, and is faster than `message` if that has between 128 bytes and 16 KiB.
    fn long_message(&mut self, field: u8, fill: impl FnOnce(&mut Self));
}

#[inline(always)]
fn key(field: u8, wire_type: WireType) -> u8 {
    debug_assert!(field < 16);
    field << 3 | wire_type as u8
}

impl Fields for Vec<u8> {
    #[inline(always)]
    fn varint(&mut self, field: u8, value: u64) {
        self.push(key(field, WireType::Varint));
        push_varint(self, value);
    }

    #[inline(always)]
    fn fixed64(&mut self, field: u8, value: u64) {
        self.push(key(field, WireType::SixtyFourBit));
        self.extend_from_slice(&value.to_le_bytes());
    }

    #[inline(always)]
    fn bytes(&mut self, field: u8, value: impl AsRef<[u8]>) {
        self.push(key(field, WireType::LengthDelimited));
        push_varint(self, value.as_ref().len() as u64);
        self.extend_from_slice(value.as_ref());
    }

    #[inline(always)]
    fn message(&mut self, field: u8, fill: impl FnOnce(&mut Self)) {
        self.extend_from_slice(&[key(field, WireType::LengthDelimited), 0]);
        let start = self.len();
        fill(self);
        match self.len() - start {
            length @ ..0x80 => self[start - 1] = length as u8,
            _ => move_to_fit_length(self, start, 1),
        }
    }

    #[inline(always)]
    fn long_message(&mut self, field: u8, fill: impl FnOnce(&mut Self)) {
        self.extend_from_slice(&[key(field, WireType::LengthDelimited), 0, 0]);
        let start = self.len();
        fill(self);
        match self.len() - start {
            length @ 0x80..0x4000 => {
                self[start - 2..start].copy_from_slice(&[length as u8 | 0x80, (length >> 7) as u8]);
            }
            _ => move_to_fit_length(self, start, 2),
        }
    }
}

/// `prost`'s goes through `BufMut`, which costs a call for each byte.
#[inline(always)]
fn push_varint(buffer: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        buffer.push(value as u8 | 0x80);
        value >>= 7;
    }
    buffer.push(value as u8);
}

/// Writes the length of the message from `start` on, when the bytes reserved before it are too few or too many.
#[inline(never)]
fn move_to_fit_length(buffer: &mut Vec<u8>, start: usize, reserved: usize) {
    let length = buffer.len() - start;
    let new_start = start - reserved + encoded_len_varint(length as u64);
    buffer.resize(buffer.len().max(new_start + length), 0);
    buffer.copy_within(start..start + length, new_start);
    buffer.truncate(new_start + length);
    encode_varint(length as u64, &mut &mut buffer[start - reserved..]);
}
