# What the incident's queries cost, by kind

**Problem.** The incident's 1,000 queries a second should take 10 cores, since the 12 writers that meet the surge have about that many to spare. Nothing told which kinds took the 16 to 23 that they did.
So each reply can now carry its CPU time on all nodes, and the benchmark adds that up by kind. A fetched byte counts as 3 ns.

| One full run, before the changes below | Surge on 12: ms each | Peak on 48: ms each | Peak: cores |
| --- | --- | --- | --- |
| Searches and counts of spans, four kinds | 33 to 122 | 54 to 64 | 3.4 |
| Rules, two kinds | 4 | 6 to 8 | 1.9 |
| An id in a namespace's lines | 95 | 176 | 1.75 |
| One pod's lines | 18 | 42 | 1.6 |
| The two overviews | 86 and 90 | 35 and 124 | 1.6 |
| A service's or a namespace's graphs, four kinds | 2 to 14 | 2 to 14 | 1.5 |
| A service's lines, four kinds | 4 to 8 | 7 to 18 | 1.8 |
| One pod's samples | 8 | 18 | 1.05 |
| A trace by id; a cluster's graph | 1; 52 | 10; 32 | 0.7; 0.6 |
| **All** | **8.5** | **15** | **16.0** |

The run has under ten minutes of history. No kind took 2 cores. A query has 13 tasks, and one that finds nothing takes about 0.35 ms, so the fixed cost is about 4.5 ms.
Building hot views and standing sums took 0.3 cores at the peak, and 0.8 in the surge.

## What was changed

Times are CPU ms, of builds without LTO on a busy machine, in turns. The two builds also differ in the write path.

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| **Add counters up before their rate,** where there are more steps than samples, as in a fill of standing sums | 400 seconds of 21,600 series by code | 88, 101, 98 | 27, 45, 41 |
| | 64,800 series by bucket | 211, 252, 253 | 89, 117, 116 |
| **Neighbours in a hot view share a window's ends,** if they were scraped together | One instant of those 64,800 series | 2.06, 2.06, 2.08 | 2.17, 1.41, 1.45 |
| **A task waits for its standby's word once,** before it takes a core | The mix on 4 nodes with next to no data: ms a task, one run | 0.41 | 0.34 |
| **Streams' signatures are stored by bit,** and a label has 5 bits and not 3 | Searches by pod among 5,600 live streams, one run: the profile's samples in finding streams | 244 | 143 |

- A read had needed a new word whenever any task had arrived since the last one. On a busy node that is every read, so a task waited two to four times, for up to 22 ms each, and some held a lock meanwhile.
- The whole search by pod did not get cheaper in that run: 1.06 ms before and 1.15 after, most of it in reading the lines. On 47 nodes of 48 there are none to read.
- An empty task took 0.11 ms when tasks came together, and 0.36 when they came apart. So most of its cost is probably cold processor caches, and its profile is flat.
- Counters are added up only if they are whole numbers, so the sums are exact. A counter near zero is extrapolated less, and that difference is added for each series. Results agree with each series' own rate to 1e-13.
- A task for each range, which [keeps caches warm](room-by-pace.md), added 12% to the tasks of 4 nodes with 4 ranges each.

The next full run had the first three, with cheaper tables of lines and spans, on other machines. The peak took 12.8 cores, and the dearest kind 1.5. That misses the 10. An hour of history has not been measured again.

## Not built

| Option | Why not |
| --- | --- |
| Marks by which a hot view skips the chains that no record has touched | 0.35 cores at most, by the profile, and a store for each sample on the write path |
| Sending broad queries through a few nodes that batch their tasks | A querier has a broad query only three times a second, so nothing else can batch them. It would save calls and no work |
| Pruning the nodes of a search by pod | Only for lines, 2% of the mix. A pod's samples and a service's spans are on every node |
| Questions to standbys 30 ms apart and not 15 | About half a core. But a word would then often miss the 50 ms after which a slot is stored |
| Handing kept sums over with a range | With the key by job, a failover's cold sums cost 1.3 to 2.6 CPU-s |

## Wrong guess

That the plain evaluation of many steps, which led the profile of a failing run, was the mix's largest cost. It was standbys and new owners filling their sums again and again, and it vanished when the overload did. The first change above is for cold starts only.
