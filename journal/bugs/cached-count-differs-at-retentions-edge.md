# At the retention's edge, a cached count differed from an uncached one

**Found by.** An [outside test](../outside-check-redesign.md), which guessed the cause rightly.

**How it showed.** On three nodes, 200 lines a second expired, and a count was asked without the cache, with it, and without it again. In 144 of 200 rounds the counts did not fall in that order.

**Cause.** Each worker counted the retention back from its own estimate of the present, and those are up to a second apart. A count that is kept by the second reads a database on another node than an uncached one does.

**Fix.** The querier sends its present with the tasks, in whole seconds, and every survey and snapshot of the query counts back from that.

**Test.** `all_reads_of_a_query_have_one_floor` fails on 0.6.0. The rounds above were out of order in 17 of 201, and in 8 and 9 before the present was rounded.

What remains has nothing to do with the cache. No read goes below its own map's floor, which a worker may see rise a second before another does, and a node's estimate can step back when it reads a new map.
So a record that has just expired can vanish, and show once more within about a second. No record within the retention is hidden.
The node's own clock would be steady, but one that is a second fast would hide records that are owed. A floor that deletes some seconds behind the one that hides would end it.

**Cost.** Expired records are hidden up to a second later. See [one rule for kept results](../stamps.md) for why the present is rounded.
