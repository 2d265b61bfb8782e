# With thousands of ranges, a restart takes the other nodes past their memory (open)

**Found by** the outside test of the core. 0.3.0 has it too.

**How it showed.** Three nodes of 1 GiB had 4,096 ranges and a light load, and one was restarted. The others' peak went from 540 MiB to 1,928, and writes still got 503 a minute later. With 1,024 ranges
the peak was 268 MiB. No record was lost.

| Cause | Fix | Peak in MiB, one run each | Test, which failed before |
| --- | --- | --- | --- |
| For each database that it was handed, a writer asked the owner for a report on all of its own | Those that come within a second share one | 1,169 | `sim::openings::a_writer_that_is_handed_many_databases_asks_for_their_sizes_once` |
| Every connection to the store stayed open, with its buffers | Each client keeps 256 that are idle | 1,065 | `connection::tests::the_connections_of_a_burst_are_not_all_kept` |

**Cost.** After a larger burst, the next one connects again.

**Still open.** That is still past the limit, and writes still got 503. A node had 6,000 open files, probably because nothing bounds how many databases open, flush or commit at once.
A bound on requests in progress was not tried: a wait for it would look like a silent store, to hedges and to the test for a cordon.
`sim::openings::known_issue_a_takeover_of_many_databases_makes_few_requests_together` is expected to fail.
