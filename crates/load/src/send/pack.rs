//! Compresses request bodies as their protocols do, with state and buffers that last from one request to the next.

use bytes::Bytes;
use flate2::{Compress, Compression, Crc, FlushCompress, Status};

use super::Protocol;

/// No name, no time, and an unknown system.
const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 255];

pub struct Packer {
    deflate: Compress,
    snappy: snap::raw::Encoder,
    packed: Vec<u8>,
}

impl Default for Packer {
    fn default() -> Self {
        // The fastest level that still builds Huffman tables, as Go's default level does.
        let deflate = Compress::new(Compression::new(2), false);
        Self { deflate, snappy: snap::raw::Encoder::new(), packed: Vec::new() }
    }
}

impl Packer {
    /// The result holds no more memory than it needs, because thousands may wait in a stall.
    pub fn pack(&mut self, protocol: Protocol, body: &[u8]) -> Bytes {
        // This is room enough for deflate too.
        let room = snap::raw::max_compress_len(body.len());
        self.packed.resize(self.packed.len().max(room), 0);
        if !matches!(protocol, Protocol::OtlpHttp | Protocol::OtlpGrpc) {
            let length = self.snappy.compress(body, &mut self.packed);
            let length = length.expect("request sizes are limited far below 4 GiB");
            return Bytes::copy_from_slice(&self.packed[..length]);
        }
        self.deflate.reset();
        let status = self.deflate.compress(body, &mut self.packed, FlushCompress::Finish);
        assert!(matches!(status, Ok(Status::StreamEnd)), "the buffer has room for any body");
        let mut crc = Crc::new();
        crc.update(body);
        let deflated = &self.packed[..self.deflate.total_out() as usize];
        let gzip = [&GZIP_HEADER, deflated, &crc.sum().to_le_bytes(), &crc.amount().to_le_bytes()];
        let length = (gzip.iter().map(|piece| piece.len()).sum::<usize>() as u32).to_be_bytes();
        let frame: &[&[u8]] = if protocol == Protocol::OtlpGrpc { &[&[1], &length] } else { &[] };
        [frame, &gzip].concat().concat().into()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;
    use crate::data::Random;

    #[test]
    fn one_packer_packs_bodies_of_any_size_even_if_they_do_not_compress() {
        let mut packer = Packer::default();
        let mut random = Random::new(1);
        for (size, alphabet) in [(0, 1), (1, 256), (300_000, 256), (5000, 4), (900_000, 16)] {
            let body: Vec<u8> = (0..size).map(|_| random.below(alphabet) as u8).collect();
            let gzip = packer.pack(Protocol::OtlpHttp, &body);
            let mut unpacked = Vec::new();
            flate2::read::GzDecoder::new(&*gzip).read_to_end(&mut unpacked).unwrap();
            assert!(unpacked == body);
            let frame = [&[1][..], &(gzip.len() as u32).to_be_bytes(), &gzip].concat();
            assert!(packer.pack(Protocol::OtlpGrpc, &body) == frame);
            let snappy = packer.pack(Protocol::Loki, &body);
            assert!(snap::raw::Decoder::new().decompress_vec(&snappy).unwrap() == body);
        }
    }
}
