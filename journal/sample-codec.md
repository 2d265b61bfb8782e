# Coding samples

Stored bytes are the largest part of the bill, and the target is 0.75 of the smallest peer, without loss.

The data throughout is 100 Larkspur pods for 4 hours: 48M samples, a quarter of the scrapes late by a few milliseconds,
and 11 of each pod's 200 series using every bit of the float. It is generated, and no recording of real series over time
was measured. Times are CPU on a busy AMD EPYC.

VictoriaMetrics, after a forced merge, held it in 42.3 MB of data and 6.9 MB of index: 1.02 B a sample, or 0.88 without
the index.

## General codecs

From `experiments/sample-codecs`, with blocks of 64 series by 800 scrapes, and no headers or labels:

| Values | B a sample | ns to encode |
| --- | --- | --- |
| Gorilla XOR | 1.316 | not written out |
| pco on floats, a chunk for each series | 0.701 | 87 |
| pco on floats, a chunk for each block | 0.705 | 41 |
| decimal deltas and zstd, by series | 0.731 | 40 |
| decimal deltas and zstd, by block | 0.597 | 15 |
| decimal deltas and pco, by block | 0.650 | 27 |

| Times | B a sample | ns |
| --- | --- | --- |
| deltas and zstd, by series | 0.686 | 40 |
| shared columns and zstd | 0.148 | 7 |
| shared columns and pco | 0.128 | 10 |

Sharing times matters more than any choice of codec. The surprise was zstd beating pco on a whole block. The likely
reasons are that pco fits one table to series of every size, and that zstd finds histogram buckets that repeat their
neighbour. The best pair comes to 0.725 before headers and labels.

## What was built

Decimal integers, a predictor for each series, and one pco stream for each size of error. With headers, index and labels:

| Step | B a sample |
| --- | --- |
| predictors and size classes, pco level 4 | 0.727 |
| a series coded against the one before, where they move together | 0.654 |
| pco level 3 / **6** / 8 | 0.675 / **0.634** / 0.630 |

So the first version was no better than zstd on a block, and it was the buckets that paid. The result is 0.62 of
VictoriaMetrics, or 0.72 if its index is left out. Differences in CPU between pco levels were lost in the noise. A merge
of packed blocks, decoding included, takes 31 ns a sample.

Block shape, at level 4, with the time to read one service's metric (192 series):

| Samples, least series | B a sample | ms |
| --- | --- | --- |
| 32k, 64 | 0.663 | 7.6 |
| **64k, 64** | 0.654 | 7.6 |
| 128k, 64 | 0.643 | 10.3 |
| 64k, 16 | 0.656 | 6.6 |
| 64k, 256 | 0.638 | 16.1 |

A third of what remains is the full-precision floats, at 47 bits for each change, and a fifth is times. A table of times
for a whole file would save most of that fifth, but costs another request on every cold read, and was not built.

## Flushes use another codec

A flush has two to five samples of a series, which is too few to pay for a model's header. It writes a byte of lengths
and two trimmed integers for each sample, and takes 24 to 31 ns a sample with its sort. The same code writes parts and
log records. Flushes later moved to steps of one width, for the sake of queries ([sample-speed.md](sample-speed.md)).
