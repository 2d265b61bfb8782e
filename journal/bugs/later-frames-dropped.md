# A body of several LZ4 frames or zlib streams lost all but the first

**Found by** the outside test of clients. Four frames of 25 records were acknowledged, and 25 records stored.

**Cause.** `Encoding::decompress` took a reader's first end for the body's. The readers of LZ4, zlib and raw deflate end after
one frame, and protobuf messages in a row are one message, so the first frame decoded well alone.

**Fix.** Frames are read until the body is used up. Bytes that are no frame get 400. HTTP and gRPC share this code.

**A second loss in the same place.** `lz4_flex` reports a clean end when the input stops where a block's header belongs, and at an
empty block. So a body cut short between two blocks was acknowledged too, and a loop around that reader would not have noticed. LZ4 is
now read by the reference library, which `columns` already links, and which tells an unfinished frame and passes over skippable ones.
Its safe bindings were the first try, but they read ahead into a buffer of their own, which could have swallowed a small later frame.
gzip, zstd and snappy were already right. Snappy's stream has no end mark, so a cut between two of its chunks cannot be seen.

**Other bodies that were acknowledged and not used up.** OTLP in JSON that was sent to another signal's path had only unknown fields, and got 200
with nothing stored. It now gets 400. A metric in protobuf whose data came in two fields kept the second, and is now refused.

**Tests.** `crates/ingest/tests/fuzz/frames.rs`: several frames, a cut at every byte, and trailing bytes, in each codec.

**Cost.** Each stream of deflate sets up a decoder, so a body may have 65,536 of them, and gets 413 past that. LZ4's legacy format (`lz4 -l`), which
has no end mark and which no sender of telemetry writes, now gets 400.
