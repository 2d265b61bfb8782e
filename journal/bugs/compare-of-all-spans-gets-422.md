# `compare()` got 422 for 6M spans

**How it showed.** Traces Drilldown's comparison of all spans needed over 819 MiB on a node of 4 GiB, for a reply of 92 KB.

**Cause.** It counts `rootName` and `rootServiceName` too, which need whole traces. A unit has one service's spans, and their traces reach into all other services. So one batch held millions of spans, with every attribute.

**Fix.** The attributes are counted in a scan of single spans, and the two fields of the root in a second scan with few columns.

| 6M spans, store at 20 to 200 ms, empty caches, one run | 0b9bef3a | Now |
| --- | --- | --- |
| `{true} \| compare({status=error})` | 422 | 27.5 CPU-s, 232 MB fetched |
| `{nestedSetParent<0} \| compare({status=error})` | 21.9 CPU-s, 371 MB | 8.3 CPU-s, 179 MB |

**Test.** `a_comparison_does_not_hold_every_attribute_of_whole_traces`. With one scan, its spans got 422 at 140 MiB.

**What is left.** The second scan's batches still grow with the traces that one unit reaches. A query that itself needs whole traces, such as one with `>>`, has one scan as before.
