# Small writes took a node past `--memory` while they were decoded

**Found by** the outside test of guards: four bodies of 260 KB, with histograms of a million buckets, took a 1 GiB node to 1.8 GiB.

**Cause.** A histogram was counted at the size of its struct, though a bucket of one byte takes eight in the batch and more while it is read.

**The same elsewhere.** The hostile bodies' test allowed 24 times the body whatever had been granted, so it could not see this. A new one gives the
gateway 12 MiB, and compares. Twenty kinds of 2 MiB body passed it:

| Body | Peak before, in MiB | Now |
| --- | --- | --- |
| Buckets, in remote write or OTLP; quantiles | 41 to 50 | Counted as stored, and 32 times a point's bytes while it is read |
| Empty attributes, or subnormal numbers as text | 104 to 117 | A record may be given 65,536 labels of 4 MiB, and is refused past that |
| A map of empty entries; control characters; bytes that are not UTF-8 | 30 to 52 | A field is read only as far as is too much for any record |
| Tiny samples, lines and exemplars; empty symbols | 20 to 40 | Each row is paid for |
| Metrics with no points; a name of a million words | 31 to 59 | Each is paid for, and a name may have 64 KiB |

Resources of spans (35 MiB) are now paid for too. Two more were found by reading, and have no test: a zstd window, which the C library
allocates, and a body in tiny chunks, each of which kept its connection's buffer.

**Fix.** `ingest/memory.rs` takes from the request's permit for three kinds of memory: text, rows, and one record's scratch.

**Test.** `no_body_takes_much_more_memory_than_it_was_granted` in `ingest`.

**Cost.** Large requests reach 413 or 503 sooner, since they now ask for what they take. Buckets count towards four times `--max-request-size`.
A record past the new bounds is refused as `malformed`, with the bound in the message. Loki's JSON [was mended later](loki-json-lists-pass-memory.md).
