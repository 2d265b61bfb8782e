# HA pairs read summaries where the choice of replica is certain

**Problem.** A year's graph of 30 counters got 422 on a node of 4 GiB if a pair had sent them. [A window reads the first replica that missed no scrape](ha-by-window.md), which takes the time of every sample to tell.
So a pair never used a summary, and each series was held whole: 2.2M samples for both replicas, in each of 16 parts at once.

**Roofline.** Both replicas are stored, and the choice looks at both. So twice a single sender's cost is the floor for a design that reads each.

## The options

| Option | Verdict |
| --- | --- |
| Take a stretch for whole if its count fits its length | Wrong: a missed scrape and a short step cancel out. It was the only way to serve files of earlier releases |
| Keep all times in the summary | Jitter costs about 2 bits a sample, more than a counter's values, and decoding them is half the work. On paper |
| Merge the replicas in compaction | A choice depends on the window, so no one series gives the same answers |
| **Keep each stretch's shortest and longest step, and decode the windows in which those leave doubt** | Chosen |

The *pace* is stored to within a 32nd, so that jitter costs nothing. With counts and the samples at the edges, it bounds everything that the choice compares. These cases are then certain: a whole replica after others
that surely missed a scrape, a lone replica, and a series that begins or ends in both at one scrape. Any other window is *open*. Its time and margins go back to the reader, which decodes just the blocks that touch them,
and the series is evaluated again. The plain choice then runs on whole data, so no rule for counters was written twice. A single sender gained the same: one NaN used to have its whole year decoded.

Where no summary serves, a graph of over four days that does not fit is evaluated in slices of steps. All steps are tried first, since each slice waits for the store again.

## Measured

`experiments/long-ranges/pairs.py`: 30 series, 390 days, scrapes of 30 s, one node of 4 GiB, the store at 20 to 200 ms and empty caches. Nothing is scaled. CPU ms of three runs on a busy machine, optimized without LTO. All replies that were not 422 had the same bytes.

| Query | Sender | 0b9bef3a | With the pace and slices | And [summaries by the half hour](half-hourly-summaries.md) |
| --- | --- | --- | --- | --- |
| `sum(rate(x[1d]))` | One | 46 to 69 | 54 to 72 | 200 to 256 |
| | A pair | 422 | 131 to 157 | 454 to 498 |
| | A pair with a rolling restart every 30 days | 422 | 1,784 to 2,393 | 2,390 to 2,927 |
| `sum(x)`, every 6 hours | One | 74 to 96 | 77 to 97 | 203 to 226 |
| | A pair, with or without restarts | 422 | 213 to 243 | 544 to 572 |
| A step that no summary has | One | 648 to 815 | 581 to 667 | 706 to 730 |
| | A pair | 422 | 1,985 to 2,229 | 1,991 to 2,361 |

The sound pair's graph takes 0.5 to 0.7 s. On the files of 0b9bef3a, which have no pace, a pair takes 1,800 to 3,700 ms of CPU in slices, and gives the same reply.

**The target of twice a single sender's CPU is narrowly missed, at 2.1 to 2.6 times, and far missed with rolling restarts.** A window that needs both replicas has its blocks decoded. Here each series is alone in blocks of about three weeks,
so one restart a month reaches nearly all. Where 32 series share a block it spans about 17 hours, and by arithmetic a restart a month decodes a tenth.

## What is left

- An instant selector looks back 200 s for a switch, and in that shortened window a replica with one sample is overdue after a minute. So with scrapes of a minute or more its choice is never certain.
- A doubted block is delivered whole. Taking its summary outside the doubt would leave only the decoding.
- The second replica's values are decoded even where no window reads them.

**A wrong guess.** The first random test passed while summaries served 3% of its samples: one open window has whole blocks decoded, which hides all other choices. It now asks graphs of which one step meets samples, near each outage, and counts how many were summarised. It passed 60 seeds.
