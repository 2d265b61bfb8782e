//! Writes protobuf fields straight into a buffer. Building `prost` messages first would allocate for every label.

use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint};

pub trait Fields {
    fn varint(&mut self, field: u32, value: u64);
    fn fixed64(&mut self, field: u32, value: u64);
    fn bytes(&mut self, field: u32, value: impl AsRef<[u8]>);
    /// A nested message, or a packed list, that `fill` writes.
    fn message(&mut self, field: u32, fill: impl FnOnce(&mut Self));
}

impl Fields for Vec<u8> {
    #[inline]
    fn varint(&mut self, field: u32, value: u64) {
        encode_key(field, WireType::Varint, self);
        encode_varint(value, self);
    }

    #[inline]
    fn fixed64(&mut self, field: u32, value: u64) {
        encode_key(field, WireType::SixtyFourBit, self);
        self.extend_from_slice(&value.to_le_bytes());
    }

    #[inline]
    fn bytes(&mut self, field: u32, value: impl AsRef<[u8]>) {
        self.message(field, |body| body.extend_from_slice(value.as_ref()));
    }

    #[inline]
    fn message(&mut self, field: u32, fill: impl FnOnce(&mut Self)) {
        encode_key(field, WireType::LengthDelimited, self);
        // Most lengths fit in one byte. The others move their message along afterwards.
        self.push(0);
        let start = self.len();
        fill(self);
        let length = self.len() - start;
        if length < 0x80 {
            self[start - 1] = length as u8;
            return;
        }
        let extra = encoded_len_varint(length as u64) - 1;
        self.resize(start + length + extra, 0);
        self.copy_within(start..start + length, start + extra);
        encode_varint(length as u64, &mut &mut self[start - 1..]);
    }
}
