# Spans: trees, and a dictionary that learns in one pass

[spans-by-service.md](spans-by-service.md) later changed the order of spans, and what a flush writes.

**Problem.** One byte a span costs $24 a month at Larkspur's rate, and a microsecond a span $10. So it pays to spend 1 us to
save 0.4 byte, and no more. A search must still read one attribute without decoding the rest.

**Choice.** A gateway shreds each span once into a canonical row, so that identity is equality of bytes and nothing parses
protobuf again. A writer only appends. A flush walks each trace as a tree and stores what each shape of span (service, scope,
keys, name, kind) has in common once per file. `docs/internals/format/traces.md` has the layout.

The dictionary needs no pass to gather statistics. A context lists the first things it sees, and records the span at which it
first varied. Until then it costs no code, and no work beyond one comparison.

**Figures.** `cargo run --release -p treering-traces --example span_stages [SCALE]`: 6M generated spans at one database's rate, in 12
flushes and one compaction. CPU time on one thread of a 32-vCPU machine with a load average near 90, where repeated runs
differed by up to 60%.

| | 500 services (0.0833) | 6,000 services (1) |
| --- | --- | --- |
| Bytes a span, compacted, index included | 23.3 | 24.7 |
| Decode, write, flush, compact: ns a span | 556, 56, 1,034, 1,506 | 644, 61, 1,434, 2,408 |
| Warm search for errors, ms | 111 | 116 |
| Look-up by id, cold and warm, ms | 15, 3.6 | 55, 6.1 |

Of 23.6 bytes in an earlier run with 500 services, 8.9 were random ids, 5.0 nanosecond times, 0.8 the tree and resources, and
0.14 the dictionary. Nearly all the rest was attributes that hold ids or measurements.

**What each idea is worth.** Each was switched off alone, on 2M spans of 6,000 services.

| Variant | Bytes a span |
| --- | --- |
| Everything, with blocks of 16k spans | 25.74 |
| No value listed beyond a context's first | 26.51 |
| A code for every value, steady or not | 26.07 |
| One column for all time offsets, not 64 | 25.81 |
| No code for "the last literal again" | 25.74 |
| Blocks of 4k spans (warm look-up 0.7 ms) | 27.70 |
| Blocks of 60k spans (warm look-up 6.2 ms) | 24.78 |

**Wrong guesses.**

- Splitting times by size was expected to save half a byte, and saves 0.07: Pcodec's bins already fit a mixture. It stays
  because it also separates microsecond clocks from nanosecond ones, which the generator does not mix. That gain is unmeasured.
- The code for a repeated literal saves nothing, since the string codec finds repeats too. It only spares that codec the work.
- Block size was expected to matter little, and matters most. Compacted blocks were doubled to 32k.
- The first version kept searching lists that had filled with ids. That was about half of the encoder's main loop. A context now
  stops listing, and then searching, when it keeps missing: 0.07 byte more, and a dictionary 1 MB smaller.
- The cost is cache misses, not arithmetic: the same code takes 45% longer with twelve times the services.

**Not built.** Predicting one attribute from another (`url.path` from the caller's `url.full`, `thread.name` from `thread.id`)
could save up to 1.4 bytes here, but a search of one column would have to decode others. Copying blocks in compaction without
encoding them again would keep each flush's dictionary and lighter codecs: 36.5 bytes against 24.7, to save 2.4 us.
