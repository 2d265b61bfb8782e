# A line is known by what was sent, and by its position or its request's key

**Problem.** Six known issues lost or doubled lines with no fault at all. A log with a twin at each batch's edge read 30 of 40. A filter on
`detected_level` found 0 of 2 errors, and could not be mended, because the level was part of the line's identity. Lines that differed only in a name's
spelling merged. Three of these had been fixed and undone, since any change of identity doubled a resend across the upgrade.

## What was built

| Part | Design | What it ends |
| --- | --- | --- |
| Derived labels | They follow one more `FF` in the stored text, and copies are compared without them | The level can change in any release |
| What translation drops | A hash of it is added to the ordinal's count. It is 0 for a plain line | Spellings, types and bad bytes, in one mechanism that needs no alias |
| A position | Such a line is known by its content alone, and is never numbered. Its `observed_timestamp` is derived, since a reread changes it | Whole seconds that are read again, and storms' edges |
| `Idempotency-Key` | It goes into the request's hash, which becomes every line's origin | Identical requests, and twins at an edge |
| The edge | The writer remembers how each stream's last part ended, and the reply names a line that begins the next | The silence of the one loss that is left |
| The switch | Lines dated before the upgrade come out byte for byte as in 0.4.0. A request with both sides is read twice | Fear of upgrades |

The family did not end with less code: it grew by about 600 lines, with its unit tests. Format 2's origins, aliases and level must stay for as long as a line can be dated before a switch.
The rules for clocks stay too, for senders with no position. They only move the error, but each was added for a real loss.

## Twins at an edge

`[a, x]` and then `[x, b]` are the bytes of twins, and of an agent that restarts with the offset after `a`.

| Option | Verdict |
| --- | --- |
| Count on across one connection | Behind a pooling proxy or a collector, a restart keeps the connection, and the resend doubles. Nodes also end connections after 20 to 40 s |
| Keep every line that begins a request and ended another | [Tried before](bugs/identical-lines-merged.md): a file of 12 lines that was read again counted 13 |
| Name it from the gateway's memory of the connection | Misses every edge that changes its connection or node |
| **Name it from the writer's memory of the stream** | Chosen. Nothing stored depends on that memory, so losing it costs only the notice |

The reply's status took longest. Loki's agents log a 400 and go on, and log no body of a 2xx. But Alloy counts the whole batch as dropped on a 400, which is wrong
after a restart. So the status is 400 only on a connection that has been used. A first request gets 200, or 204 if it has nothing new, which a test of cutovers had relied on.

A twin was still unnamed if its batch was overtaken. [That has since been fixed](twins-in-any-order.md).

## Other options

| Option | Why not |
| --- | --- |
| Hash the record's raw bytes | 24 random bits a line are 3 of its 25 stored bytes, and a resend in another encoding would double. Weighed on paper |
| Ignore `detected_level` in every stored line | It would merge old lines that differ only in a level that their sender gave |
| Flag new lines in the ordinal | Three more bytes a line in the log, and a column of ordinals for every block |
| Let the key alone be the origin | An agent that is given one fixed header would lose its twins |
| Take any `offset` for a position | It may be a page's. It counts only where it is unique in the request |
| Give forwarded OTLP lines a `log.record.uid` in the Collector | 16 random bytes a line, and an SDK's retry would get a new one |

Still merged, if all else is equal and they come in separate requests: an empty attribute and none, an attribute of the record and the same of its resource, and a
`service_name` that was added and one that was sent. Loki treats the first as equal, and a collector may change the second between a request and its resend.

## Wrong guesses

- **A part's first time, last time and length tell an unchanged resend.** `[k0, k1]` and `[k1, k2]` in one instant share all three. Seed 12 of the model found the unnamed loss.
- **A line with a position has no copy in its own request.** A collector batches a retry beside its original. An outside test found the double.
- **One more byte a line is free.** A request of empty lines crossed a power of two, and took 25 times its size. That buffer now grows by halves.
- **An unknown level may fall back to the message's words, as in Loki.** `level=notice msg="no error found"` was then an error.

## Cost

`cargo run --release -p treering-ingest --example line_speed -- 30` gives CPU time from body to table, and compacted bytes. These are medians and ranges of four runs of each version, side by side on a machine
that was overloaded, so only large differences mean anything. Flushing did not differ beyond its noise.

| Lines | ns before | ns after | Bytes before | Bytes after |
| --- | --- | --- | --- | --- |
| Loki | 1,059 (998 to 1,915) | 1,134 (1,037 to 2,198) | 25.37 | 25.37 |
| Loki, with a key | 1,197 (1,089 to 1,344) | 1,373 (1,296 to 1,562) | 25.37 | 26.08 |
| OTLP | 2,578 (2,276 to 2,907) | 2,681 (2,542 to 2,774) | 27.12 | 27.17 |
| OTLP, 1 to 4 dotted attributes | 2,565 (2,238 to 2,785) | 2,946 (2,771 to 3,234) | 28.16 | 28.43 |
| OTLP, whole seconds | 2,290 (1,993 to 2,986) | 3,621 (2,647 to 3,829) | 25.52 | 25.61 |
| OTLP, with a position | 2,145 (1,390 to 2,412) | 2,255 (1,471 to 2,627) | 27.49 | 27.53 |

Whole seconds were searched three times for a position. Since that measurement, a request that has none is not searched.

## Tests

`crates/ingest/tests/lines` runs random agents that batch, resend and restart, against the logs that they read, and passed 3,000 seeds of each kind. Six of its nine tests fail on 0.4.0's code.
It also compares the rows before a switch with a hash that 0.4.0's code gave. A real 0.4.0 was killed, upgraded and sent everything again, and every count was exact.
The agents' two new configurations were written from the receivers' sources, and have not been run.
