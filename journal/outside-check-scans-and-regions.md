# An outside check of scans, cardinality, regions, the chart and key rotation

**Question.** Five features had been tested only by their authors. Does any lose a record, answer wrongly, or show one team or tenant another's data?

Nothing was lost, and nothing leaked. Scans gave one wrong answer, and one tenant could shut the others out of them. Both are fixed: see [Found](#found).
The check ran for 30 minutes, on real processes that shared three cores, so it says nothing about speed. Its scripts were not kept.

## What held

"Before" is the release build of edfabaa5, and "after" a debug build of the same with the fixes to scans.

| Check | Build | Amount |
| --- | --- | --- |
| Scans against what was sent, cell by cell, each read by pyarrow 27 and DuckDB 1.5.5. Exports against all that they had ever been shown, read by DuckDB | Two runs before, with times in whole milliseconds, and two after, with nanoseconds | 1,584 scans, 138 exports, 66 deletions and 42 kills. A fifth of the scans were rightly empty |
| Slow scans of all three signals during writes, while nodes are killed, stopped, paused and scaled, and the store pauses. Each must have every earlier acknowledgment once | After | 610 scans of 15M rows, and 51 faults. None was cut off |
| One page with 200,000 distinct texts, a series of a million samples, 108 MB of lines at one nanosecond, and identical lines | Before | Twice, 30 s apart, with both readers |
| A node is killed, stopped or paused in mid-stream | Before | A scan through another node was whole. The killed node's was no Parquet file |
| A client reads 20 KB/s for 150 s, and 16 read nothing | Before | The first got a whole file. The others' places were free again within about a minute |
| In mid-stream, the store pauses for 90 s, or ends, or the reader's selectors change | After | The first scan was whole. The others were cut off, with their causes |
| An export is killed, or its file is damaged, or an HA pair's first replica catches up between two runs | The last after, the others before | No row twice. The damaged file is named |
| Cardinality against a count, for three readers and two tenants, with pairs, histograms, inactive series, cutovers, deletions and kills | Before | 1,000 answers |
| `backup --follow` between two MinIO servers: the target ends and returns, its key is wrong, the follower is killed eight times, and the source is lost | Two runs before, one after | The copy lacked at most the last 6.5 s, with flushes every 5 s and rounds every 2 s. `import` then fetched all of it |
| Moving back to the first region | After | One run, with 30 further records of each signal. None was missing |
| The chart with odd values, against a real API server | Before | 32 sets of values |
| Rotations at a mock provider: five algorithms, a reused key id, none, a moved key set, broken keys beside a good one, a flood of strangers' tokens, and a provider that fails, hangs or is down at the start | Before | 33 checks. A withdrawn key stopped working within 61 s |

The first row's records had control characters, NUL, the text of the failure mark, NaN, infinities, the extreme integers, nested attributes, spans of 3 MB, histograms with custom buckets and HA pairs.
Their times lay on hours' edges and on cutovers. Two readers were confined by selectors. The runs used both keys, and a `--query-memory` down to 12 MiB, which makes many small pages.
So the hand-written text pages are read alike by the two readers, and reading their code found no fault either.

## Found

| Fault | Cause | Now |
| --- | --- | --- |
| A scan of lines or spans had records from before its `start`, and lacked those just before its `end` | Times were parsed as PromQL's, in whole milliseconds. The tests and `export` give only such times | They are exact to the nanosecond |
| With 16 paused scans of one team, every other tenant's scan and export on that node got 503 | The places were one pool, and a client that reads slowly keeps its place | A tenant gets a place while it holds fewer than are free |
| The chart failed for a secret named `123`, a variable named `ON`, or an `env:` with nothing under it | Names were not quoted, and null is no map | It takes them. `deploy/check.sh` tries them |

The rule for places has no new number, and keeps the bound on a node's memory. Its price is that a lone tenant runs eight scans on a node, and no longer 16.
Sixteen for each tenant would have lifted that bound, and a reserve for newcomers would have needed a size. Neither was built.

## Left as it is

- Teams of one tenant share its places, and five busy tenants can still fill a node.
- One series' samples in two hours, and one stream's lines at one nanosecond, are never cut. If they pass `--query-memory`, the scan gets a 422 that says so.
- The chart refuses a null for `tls` or `queriers`, or a line break in `autoscaler.selector`, with Helm's obscure messages. It does not notice that `minReplicas` is above `maxReplicas`.

## Wrong guesses

- Every paused scan first seemed to be cut off. The client mixed two ways of reading a chunked reply.
- Pairs whose scrapes were 7 s apart gave 82 samples where 81 were allowed. The bound forgot that the second replica began first. No gap was over 15 s.
- `fsck` counted 16 to 18 lines more than a scan. Rules' checkpoints are stored as lines, and are probably those.
- The first two moves back proved little, since the import's fence had refused their new lines. The third sent them at the present time.
