# On starved cores, many databases that replay their logs take minutes to open

**Found by** [the outside check](../outside-check-last.md): `treering-faults run --scenario promotions --seed 303 --flush-interval 2m`, with three or four clusters on two cores.

**How it shows.** After a few faults most of 30 databases have no loaded standby, and open from the bucket. Openings that replayed under 1 MiB took up to 469 s, and went on for
six minutes after the load had ended. Meanwhile nearly every request got a 503, and one node held 1,169 MiB with `--memory 1GiB`. The cluster then recovered by itself. Nothing was lost, and no answer was wrong.

On `654aba9e`, three of six clusters on six cores stalled likewise, with a flush every 3 s and every probe. Openings took up to 261 s, and one node held 1,789 MiB.

**Likely cause.** A cold replay makes up to one GET for each database and slot, and all of a node's replays wait in one queue, so none ends early. In another run that stalled beside it, the store
had served 735,000 GETs in 18 minutes, over some 1,700 connections. The GETs were not counted by kind, and the memory was not profiled.

**Fix.** That cause was [later confirmed and fixed](cold-replay-gets-each-slot-for-each-database.md). So was [a second](looks-without-owners-outlast-queries.md), which fits these signs better. These runs were not repeated.
