# A pool of fractions for gauges that are no decimals

**Problem.** On real pods' gauges Treering came last: 3.36 bytes a sample, against 2.45 for zstd at level 19 in blocks of 4 MiB. The data is 1.53M samples of 16 metrics, from the
recordings in `rca_data` of [Nezha](https://github.com/IntelligentDDS/Nezha). The codec knew decimals and raw bits. But these values were computed: rates, quantiles and ratios.

Two things showed in the values themselves. A quantile returns to a few thousand values, which other pods have too. And most are small fractions, give or take some steps of rounding: 0.04499999999999997 is 9/200, and 1818.1818181818182 is 20000/11.

| Option | Verdict |
| --- | --- |
| zstd over such blocks | Reasoned. It ties at best, and level 19 costs microseconds a sample |
| Name an earlier value of the series, as Chimp128 does | Reasoned. Within series, a quantile has 15,614 distinct values, where all pods together have 8,947 |
| Each distinct value once in a block | About 2.46 bytes by arithmetic, since four metrics never repeat |
| **The same, and each value as a fraction where that is shorter** | Built |

A value's continued fraction finds the quotient in about a dozen divisions. Reading takes one.

| Bytes a sample | Before | Now |
| --- | --- | --- |
| CPU use (2 metrics) | 6.65 | 6.64 |
| Memory (2) | 0.82 | 0.80 |
| Network rates (2) | 6.94 | 5.84 |
| Quantiles (6) | 3.02 | 1.16 |
| Requests and system calls (3) | 2.30 | 0.71 |
| **All 16, without labels** | **3.39** | **2.26** |

The network's rates never repeat, so their gain is the fractions' alone. CPU use is a difference of two large rounded counters, and keeps nothing of its fraction.

**Cost.** Counters, whole numbers and cheap decimals are not tried. Larkspur's files are the same to the byte, and their compaction took 153 ns a sample before and after, once.
A reader of one pooled series decodes its block's whole pool. Flushes do not use it.

`crates/metrics/examples/recorded.rs` gives the sizes, and checks that every bit comes back. The thresholds were set once, after a look at this data, and not tuned. No second set of real gauges was tried.
