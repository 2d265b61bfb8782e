# An index of whole numbers, by block

**Problem.** A user's or an order's number in 30 days of all logs took a scan of 15 TB. [An index of digits was rejected](scans-beside-victoria.md#an-index-of-numbers-was-designed-and-not-built), since `|=` matches inside any longer run.
But `| json | user_id="12345678"` and `\b12345678\b` match only a number that stands alone, and those are few.

**Roofline.** To read only a share ε of the blocks by mistake takes about log2(1/ε) + 1.44 bits for each distinct number of a block. Larkspur has about 0.25 of those a line, and 2% of a line is 3.9 bits. So 15 bits are affordable.

## The options

| Option | Verdict, by arithmetic |
| --- | --- |
| Add the numbers to each run's [set of ids](log-summaries.md#ids) | It names no place, and blocks have no filter of numbers, so each hit scans a run of 4 GB. An average user is in most runs, and 1% of runs are hit by chance |
| A filter in each block | All 40M filters must be read, which is 165 GB |
| Postings by service and minute, which no compaction changes | Cells differ a thousandfold in size, so the large ones are hit by chance |
| Postings by block, for a whole run | 4,800 requests in place of 280,000. But a deletion rewrites single files, so the keys of deleted lines would stay in a sibling |
| **Postings by block, in each file** | Chosen. A rewrite drops them with the lines, and a block that is moved takes its keys from its old file's index |

Fractions, times since 1970 and any length that would add over a tenth to a block get no keys. The block notes their class instead, and is read by searches for that class. Otherwise a time in microseconds would cost a key in every line.
Files are asked 512 at a time as the reader advances, so a search that reaches its limit early does not ask them all.

## Measured

`experiments/long-ranges/numbers_in_lines.py`: 40 minutes of a 48th of Larkspur, which is 12.5M lines at their true density, with the store at 20 to 200 ms and empty caches. Two runs each. Replies were the same.

| `\| json \| user_id=` | 0b9bef3a: GETs, MB, CPU ms | Now |
| --- | --- | --- |
| A user with one line | 1,241; 295; 2,601 to 2,836 | 9; 0.40; 20 |
| A number that no line has | The same scan | 5; 0.09; 6 to 8 |
| A user with over 1,000 lines | 1,237; 298; 2,982 to 3,188 | 552; 149; 2,442 to 2,449 |

Files grew by 1.8%, or 1.6% with keys of 23 bits, which are hit by chance four times as often. By `perf`, finding the numbers takes 0.5% of a node that writes, flushes and compacts only lines, and all its sorting together under 1%.

**Extrapolated** by 51,840 to 30 days of 48 ranges. Sixty absent numbers took 4.5 ms more than a search of an empty time, with 5.4 GETs and 0.12 MB, and three of them read a block by mistake.
That makes 280,000 GETs, 6.4 GB and 230 CPU-s, or **about 5 s on 48 cores, and $0.11.** Each block that has the number adds about 12 ms. No range with thousands of files was tried,
and the store must serve 56,000 GETs a second across the databases' prefixes. An index for each run would end that, if rewrites for deletions also renewed it.

Files of earlier releases have no index, and blocks that are moved out of them stay unindexed.
