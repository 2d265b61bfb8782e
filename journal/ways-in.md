# What each way in costs

**Problem.** Only remote write 1.0, Loki's protobuf and OTLP spans had been tuned, all in large requests.

One node took 16 steady seconds of each, once, on a busy machine, before the changes below. CPU is the whole process's, with few or no flushes. OTLP is gzipped.

| ns a record | In requests of 100 (200 samples) | Of 2,000 |
| --- | --- | --- |
| Remote write 1.0 | 1,430 | 890 |
| Remote write 2.0 | 1,430 | 780 |
| OTLP metrics: HTTP, gRPC | 2,930, 2,890 | 1,540, 1,500 |
| Loki push | 9,380 | 9,340 |
| OTLP logs: HTTP, gRPC | 18,900, 19,600 | 13,800, 13,700 |
| OTLP spans: HTTP, gRPC | 7,680, 8,310 | 5,290, 5,020 |

The benchmark sends neither JSON nor TLS, so `experiments/ways-in/replay.py` records its requests and sends them again. gRPC costs no more than HTTP, and TLS adds about 45 µs to a request: 1,350 ns a sample against 1,120 in requests of 200, as means of six runs. For spans it was lost in the noise.
**OTLP's JSON was the worst,** at five times its protobuf for spans. OTLP metrics came next.

## What changed

Old and new took turns, three times each. The new binary also has other changes, none of them to these decoders.

| ns a record | Before | After | Change |
| --- | --- | --- | --- |
| Spans as JSON | 20,800, 20,100, 18,700 | 6,900, 9,300, 9,400 | Each key took a `String`, a SipHash and several shared reference counts. Descriptors are now plain tables. A message's length has a byte kept for it, so most are not moved |
| Lines as JSON | 17,500, 21,100, 18,500 | 13,600, 11,500, 11,900 | The same |
| Metrics as JSON | 3,610, 2,810, 4,110 | 1,830, 1,720, 1,190 | That, and the next |
| Metrics, 2,000 to a request | 1,280, 1,000, 1,190 | 830, 750, 940 | A thread remembers that a metric's metadata is stored, so a request needs no table of its own. Bounds' text is kept. Replica labels are sought once for each point, and not for each bucket |
| Metrics, 200 to a request | 1,830, 1,830, 1,890 | 1,720, 1,640, 1,610 | The same, and buffers start at a useful size |

**A wrong guess:** that small requests would gain most from dropping the request's tables. They gained a tenth, and large ones a quarter.

## Lines and spans in protobuf got no cheaper

The aim was twice the roofline, from 5.3 and 7.6 times. **It is missed:** side by side, a node took 11.9 CPU-seconds before and 11.8 after, once. A span's keys and values are now copied at a fixed size, the usual ids have
their own code for filters, and the new integer coder needs no sort. Each shows in a profile, at about half a percent.

No whole pass was removed. Each buys about what it costs:

| Pass | Share of their CPU | Why it stays |
| --- | --- | --- |
| zstd for the log, and its undoing | 21% | Its settings trade bytes for time, below. Bytes lengthen every PUT, and cost far more across zones |
| LZ4 of unflushed spans that are being read | About 1 µs a span on each node that holds it, or $22 | By arithmetic it saves 8 GB, or $26, and memory runs out first |
| Splitting small services' lines again | 47% of a split for each line, or $9 | They would take about 3 bytes a line more |

| zstd 1 on real parts: ratio; ns a byte to compress and undo | Spans | Lines, cut to 32 kB |
| --- | --- | --- |
| **As it is** | 3.30; 4.2, 1.5 | 3.28; 4.8, 1.7 |
| Matches of 7 bytes, and a table of 2^12 | 3.10; 3.8, 1.4 | 3.19; 4.5, 1.7 |
| That, and steps of 5 | 2.62; 2.9, 1.4 | 2.78; 4.0, 1.7 |
| The second, with literals left plain | 2.92; 3.4, 1.1 | 2.63; 3.7, 1.1 |

By estimate a third of a span's part is its resource, which every part repeats. A dictionary that a gateway and an owner share would remove that from zstd, the link and the log. But a record would then no longer stand alone in the log.

**Not timed:** Loki's JSON, gRPC over TLS, and the Victoria servers beside the new decoders.
