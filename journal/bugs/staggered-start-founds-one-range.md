# A cluster whose first node starts early is founded with one range

**This is fixed for nodes that listen beyond loopback.**

**Found by** a run at full size, and the outside test of overload.

**How it showed.** One of six nodes starts 3 s before the rest. All are ready, but one writer takes the first 40 s of records.

**Cause.** A lone writer founds the cluster with one range, so there is nothing to move. The next epoch starts at the horizon, 30 to 45 s later.

**Options.**

| Option | Against it |
| --- | --- |
| Give a lone writer `--ranges-per-writer` ranges too | A single node writes four times the files. Many outside tests of damage take a lone node's database to be `0-0`, and would have to be rewritten |
| Replace an epoch that is still empty | Routing below the horizon would not be final, and the load may come first |
| Hold the horizon in the past until the first write, and open a wider epoch then | A node is ready only while the horizon is ahead, and the first write would wait for a map and its backup |
| Keep new nodes from being ready | The first is ready anyway, and would then be the only gateway too |
| Keep a lone founder's horizon only seconds ahead until its first load, and keep joiners unready until the wider epoch begins | Every new single node would stop taking writes within seconds of a failure to write the map, where it now goes on for 30 s |
| Wait longer for other nodes | Any wait is too short for some start |

The first would do for this case. On a bucket that `treering init --history` had given four ranges, the outside script had no failed request, against 115 with one range, in one run each.

**Fix.** The first option, for a node that other machines can reach: alone, it founds a cluster with the ranges of three writers. If no peer comes, an epoch of one range follows after five minutes.
A node on loopback is nearly always alone for good, and keeps its one range. Start several of those with `treering dev`, or after `treering init --history`.

So the outside script, whose nodes are on loopback, still shows it: 251 requests got 400 in one run.

**Tests.** `sim::balance::writers_that_start_just_after_the_first_take_work_within_20_s` and `a_founder_whose_peers_never_come_ends_with_one_range`.
