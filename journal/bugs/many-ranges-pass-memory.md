# With thousands of ranges, a restart takes the other nodes past their memory (fixed)

**Found by** the outside test of the core. 0.3.0 has it too.

**How it showed.** Three nodes of 1 GiB had 4,096 ranges and a light load, and one was restarted. The others' peak went from 540 MiB to 1,928, and writes still got 503 a minute later. With 1,024 ranges
the peak was 268 MiB. No record was lost.

| Cause | Fix | Peak in MiB, one run each | Test, which failed before |
| --- | --- | --- | --- |
| For each database that it was handed, a writer asked the owner for a report on all of its own | Those that come within a second share one | 1,169 | `sim::openings::a_writer_that_is_handed_many_databases_asks_for_their_sizes_once` |
| Every connection to the store stayed open, with its buffers | Each client keeps 256 that are idle | 1,065 | `connection::tests::the_connections_of_a_burst_are_not_all_kept` |

**Cost.** After a larger burst, the next one connects again.

**The main cause** was found with a debugger's breakpoint on the allocator. An idle database took about 200 KiB, nearly all of it in its tasks. A task has room for its largest step, such as an opening or
a flush, for as long as it lives, and one that is passed to an `async` block has it twice. Those steps are now boxed. `coordination::an_idle_database_takes_under_80_kib` checks that.

| 4,096 ranges, nodes of 1 GiB, optimized debug builds, one run each | Before | After |
| --- | --- | --- |
| Heap of a node with 1,365 that are nearly idle | 269 MiB | 96 MiB |
| Peak of the other two, when one of three is killed and started under 400 samples a second | 898 MiB, and 2 writes got 503 | 506 MiB, and none did |
| The same under 2,000 lines a second, when it is killed, and when it is stopped | Not run | 334 and 326 MiB, and no 503 was seen |
| `treering scale 4096` on one idle node, which an outside test of the operator's tools found | 950 MiB, and every write got 503 | 609 MiB, and none did |

The load that first showed the bug was not kept, so these are not its figures. Each step that is boxed costs one allocation.

**What was left.** Nothing bounds how many databases open at once, and each request takes a connection whose buffers nothing counts. Nodes had up to 3,700 open, and most of that last peak of 609 MiB is
probably theirs. A bound on requests was not tried: a wait for it would look like a silent store, to hedges and to the test for a cordon. One on openings would make such a failover take several times as long.
`sim::openings::known_issue_a_takeover_of_many_databases_makes_few_requests_together` is expected to fail.

**Fixed since.** [Each class of request is bounded](../store-tail.md), and the wait for a place is not counted as silence. `sim::openings::a_takeover_of_many_databases_makes_few_requests_together` passes. The peak of memory was not measured again.
