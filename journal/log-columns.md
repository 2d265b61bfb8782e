# A block's columns lie apart, and an index comes in partitions

**Problem.** Over 30 days, log volume by level fetched 1,852 MB: whole blocks, for two columns. `| json | trace_id="…"` fetched 25 times the bytes
of `|=`, since JSON may spell any character as `\u00XX` and no filter could rule that out. A selector with only a pod read every file's index, and
one service read the index of all.

## Levels

A level is about one bit, but a time in nanoseconds is 3 to 4 bytes of a line's 24, so setting the two columns apart gives only a fifth.

| Option | Why not |
| --- | --- |
| Counts by level for each run, in the index | A small service's run spans hours, and so several steps |
| Times as seconds and a remainder | The remainders lose their order, which costs several bits a line |
| Counts for each second and level | Windows that cut a second would need the text |
| **Each line's second again, with its level** | Chosen; the others were weighed on paper |

Grafana's windows end on whole seconds, and then that column is all that is read. Other windows add the times. It holds `detected_level` and `level`,
because Grafana groups by both, and it answers filters on them too.

**A wrong guess:** that this would be enough. It gave 27.9 MB where 179 had been. Concurrent senders make runs overlap, partitions and files of one
compaction were compared with each other, and each overlap fetched both blocks' times. Files that were written together cannot share a line. Skipping
those gave 12.9 MB.

## Escapes

Noting only whether a block has `\u00` would do for our generator and fail on Go, whose JSON escapes `<`, `>` and `&`. So the index has a bit for each
ASCII character that is escaped, and a value's own characters decide. The bits are nearly constant, and cost a few bytes a partition.

## Partitions and the directory

An index is cut every 512 streams, and the manifest has each partition's services. For pods, a filter of labels in each summary would add about 350 bytes
to a file's 100 in every manifest. One in each file would still cost a request for each. So the last file of a compaction has the filters of all, and a pod
costs one request for up to 64 files. Fetching lanes partition by partition took 54 requests for an absent word where there had been 8, so they are fetched
by file.

## Figures

One node, 8M generated lines of 30 services over 29 days, pods replaced daily, the store at 20 to 200 ms, caches emptied before each query. Single runs, on
a busy machine. The answers were byte for byte the same.

| MB fetched | Before | After |
| --- | --- | --- |
| Volume by level, hourly steps | 179 | 12.9; 20.7 in a run that was asked 8 s after its last write |
| The same, with steps that cut seconds | 179 | 49 |
| `\|=` an id that one line has | 4.2 | 4.3 |
| `\| json` and a filter on that id | 179 | 4.3 |
| `index/volume` | 95 to 107 | 2.2; 9.5 in that run |
| An absent pod | 0.16 | under 0.01 |
| One pod's lines with a word, in a small service | 2.2 | 2.4 |
| The same for a long-lived pod of a large service | 2.9 | **27** |

Patterns of a large service took 0.9 CPU-seconds where they had taken 3.2.

**The last row was a loss.** A service with 4,096 lines settled in each 8 MiB batch of the [head](log-head.md), so one block had all its pods, where a
whole flush gives several blocks with a few pods each. A batch now settles a service only from 10,000 lines or 4 MiB. In a test with 25 pods in a service
that has a quarter of 320,000 lines, one pod went from 1,287 kB, which is the whole service, to 216 kB. The month above was not run again.

In `log_stages 16 0.01`, with both builds sharing one core, the stages' sum changed by -0.1%, +1.6% and -0.3% in three runs: packing fell by 140 to 210 ns a
line, and the flush rose by 160 to 240. Stored bytes fell from 24.05 to 23.89 a line. Searches of such a service's unflushed lines now read pages, which was not
timed. A service with 10,000 lines in a batch, about a third of it at 245 bytes a line and less with shorter lines, still has all its pods in each block.

`log_stages` stores 23.73 bytes a line, from 23.59. Sparse streams pay more for their seconds: the column of levels is up to 7% of the month above.

Reading text now takes two requests where it took one, side by side.

## Rules in detail, at `025adb94`

| Block | Holds | In compaction |
| --- | --- | --- |
| settled | one service, which had at least 4,096 entries or 2 MiB | moved as it is, unless it holds a repeat |
| loose | several smaller services | decoded and regrouped |

A partition is closed at 512 streams or 16,384 runs.

| Summary | Holds | Left out if |
| --- | --- | --- |
| **ids** | The sorted 32-bit keys of long ids in texts and labels, in up to 256 pages of equal width: a *varint* count and **integers**. A compaction merges those of its inputs | An input has none, a block has over 131,072 keys, or the files have under 20 bytes a key |
| **totals** | Pages of some services. Each lists its streams with their first and last times, and has the lines and bytes of each stream and level by minute, ten minutes and hour | It is a flush, a block is of format 2, or they would take over 4% of the files. The finest tables go first |

A stream's totals are used for the whole cells in which no earlier file can have a line of that stream, and only while all the siblings are listed and no deletion touches them. Its other lines are read.

| A cold query for | Reads, in rounds of requests |
| --- | --- |
| counts, sizes and labels of compacted lines | totals |
| counts and sizes of whole runs | partitions |
| counts by level, in windows that end on whole seconds | partitions; levels (with times, for other windows) |
| a word or an id | a page of ids, for a long one; partitions; one lane; times and text of the blocks that it admits |
| a pod or a namespace alone | directories, and then as above |

Compaction merges 8 runs of files at a time, up to 4 GiB, and up to 96 MiB of decoded partitions.
