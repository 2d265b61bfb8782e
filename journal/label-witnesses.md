# One witness for each value of a label

**Problem.** A look-up of a label's values took 13 to 47 times the CPU of VictoriaMetrics. A value counts only if one of its series has a sample in the range, and the guess was that proving this from samples was the cost.
The cure would then have been a new format, with each series' first and last time beside its labels.

The profile said otherwise: sorting, filtering and copying a list of every matching series. One series of each value was tried first, but only within each round, so all the others were looked for among the unflushed samples before any file was opened.

**Change.** A first pass takes one series of each value, and skips a block of labels whose values all have one. It prefers blocks with few series for each value, since their samples are the least to decode.
Only values whose witness has no sample get a second pass. That replaced a separate path for series whose labels are in no file yet.

`examples/density.rs`, with 816,000 series of 6,000 pods. Warm CPU in ms, the median of nine, one run of each build:

| | Last five minutes | All times | An earlier five minutes |
| --- | --- | --- | --- |
| Pods, partly unflushed | 40 → 20 | 40 → 22 | 134 → 20 |
| Pods, compacted | 118 → 45 | 95 → 21 | 115 → 42 |
| Metric names, partly unflushed | 28 → 1.4 | 23 → 1.5 | 103 → 1.7 |
| Metric names, compacted | 76 → 5.6 | 73 → 2.9 | 75 → 5.3 |

What is left for pods is a look at each block's values, 250,000 in all, and decoding the witnesses' samples where a block reaches past the range. No peer was run beside it.
