# The incident collapsed the cluster, and the collapse outlasted its load

**Found by** the benchmark's [runs of the incident](../incident-with-queries.md), for 0.3.0.

**How it showed.** Writers of 3 cores stopped acknowledging from the surge on, in both runs. Writers of 6 did in two runs of three, when an epoch began at the
peak. Cold reads filled the store's links, the log's PUTs timed out, and the collapse outlasted its load.

Three causes were found on small clusters: [a log's backlog](log-uploads-never-finish.md), [a flush](flush-never-finishes.md) and
[an opening](opening-starts-over.md) were each copied and cut off without end. They were not all. With those fixed, [the incident on one
machine](../narrow-incident.md) still collapsed as the 36 writers joined, and acknowledged nothing more.

| Cause | Fix | Test, which fails without it |
| --- | --- | --- |
| A request that timed out had been logged, and each retry of lines or spans was logged again. So a full link carried only retries | A log leaves out a record that it has met in the last 30 s, and acknowledges it with the next slot (`wal/recent.rs`). After a time-out a gateway joins no parts for 30 s, so that retries have the same bytes | `requests_that_time_out_and_come_again_are_not_logged_again` |
| Each node had up to 256 reads in flight, and footers and the look-ups of writes were not even counted. With 2,179 replies queued on the link, a PUT's took 5 s | All count. The bound halves while the store's quickest reply is 0.7 s late (`budget/crowd.rs`). PUTs of the log and GETs of the map need no permit | `the_reads_of_writes_are_bounded_too_and_fewer_while_the_store_is_crowded` |
| A slot of a few hundred kB fits in its socket's buffer, and so shows no progress. Such slots were still copied: the store got 1,032 MB for 450 | The uploads that have lately ended say how long the next may be silent (`store/progress.rs`) | `so_do_slots_that_fit_in_their_buffers` |
| A handoff gave its owner 4 s to store a slot, and an heir gave it 0.8 s. All 72 handoffs were forced, logs were sealed, and their writers' other databases opened again | Both wait while the owner answers and is not leaving or cordoned, up to 45 s (`database/patience.rs`) | `on_a_slow_store_no_handoff_is_forced`, and the test after it |

A repeat still waits for a slot, since only that shows that its writer is not sealed out. So the protocol is as the models have it. Accepting a loss makes the log
forget what it has met (`but_those_whose_loss_was_accepted_are`). `a_backlog_is_cut_into_slots_that_any_store_takes` built its backlog from 25 copies of one request,
and now sends 25 different ones.

**Cost.**

- Each record of lines or spans is hashed. Parts that are not joined compress worse and take more CPU, which was not measured.
- A store that turns over 0.7 s slower for any reason gets few reads of files for 20 s.
- After slow uploads, one that hangs is copied later, by up to a minute.
- A writer that answers but cannot store holds a takeover until it is cordoned or stopped, or for 45 s. At first one that was being stopped got that wait too, which
  held writes for 50 s in the outside test under load.

**Wrong guess.** That finished requests could not show a link's speed, since in a collapse none finishes. Enough finish while it is building up.

**Rejected without building.**

- Refusing writes once the log's queue is 2 s long. Every request has a part for every writer, so the others would store theirs in vain.
- Lowering the least window of a gateway's flow to one request, which would keep the queue short. One late request that waits for a dormant database would then hold up its tenant's others.
- Telling a full link from a slow store by how bodies trickle. Most replies in the flood were one piece.

**Left.** On a full link writes go in waves: senders fill the logs for about 10 s, time out, and are acknowledged at a retry. Idle connections stay open, so 48
nodes hold 2,000 to 3,000.

Writers that ran out of cores [still collapsed](collapse-short-of-cores.md), until gateways had [credit](../credit.md).

**At full size,** 0.4.0 later rode it with an exact audit, and missed both gates. One slow machine made over half of all writes late for 48 s, and one kill 90% for 24 s.
17% of queries failed, while 82 of 192 cores idled. [followers.md](../followers.md) is the design that answers both.
