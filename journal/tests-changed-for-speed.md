# Tests that changed with the work on speed

A second reader, who wrote none of these changes, read them from 5a869546 to 719c707d. Nothing was run, so the edits that are proposed here are untried.
New tests, and changes to imports, signatures and shared code alone, are left out.

## Weaker

| Test | How |
| --- | --- |
| The three tests of an `Overload` in `admission::simulation` | **The window moved.** After a lasting overload, 99.9% of the queries that *end* from 2 s after the fall had to be answered. Now only those *asked* from then count, so the backlog's timeouts have no bound. The added check that none is refused cannot fail: memory has no limit there, and clients leave before the longest wait. The known issues list those timeouts, with no test. Restore the count |
| `patience`'s three tests | **Gone with a promise:** that a lasting overload is refused early, and leaves no backlog. One successor asserts the opposite. The other bounds the backlog by memory, and still spares rules and other shapes |
| `exact::a_window_reads…` | **Loosened in one case,** with right clocks. A sawtooth whose period is under the interval has no counter's function checked, where the splice or one replica was required. It has a second history and a known issue. Otherwise stricter: an independent oracle, twice the seeds, and no single replica's answer. It absorbs `a_counter_that_is_read_promptly…` |
| room's `a_shape_may_queue_as_many…` | **Loosened.** Only a cheap shape passes a full room, with 91 for 100, and credit is tested at 75 for 99. That those crowd no other shape is checked only by a new test, with 40 |
| sim's `nothing_moves_while_all_are_late_and_databases…` | **Loosened** a little: up to 12 moves where it required 8, and a minute more to settle. It then requires rest |
| planner's `a_calm_cluster_relieves_a_starved_owner…` | **Reversed.** The swap does that work, but an owner whose standby cannot accept one is no longer cordoned. The three `nor_…` tests after it now expect the same answer, and so have no control |
| e2e's `the_labels_of_a_deleted_series_leave_the_bucket` | **Workload changed.** It gained a later epoch and a control, and lost its own case: an unflushed series, deleted with no end time. Keep both |

## Rightly replaced

| Test | Why |
| --- | --- |
| The tests of `deferral` and `pacing`, and two of sim's `housekeeping` | Deferral and the guess at spare cores are gone. `budget::jobs` tests the waiting, which the simulation does not model |
| `few_stand_ins_are_asked…`, `a_node_stands_in_until…`, and the checks of `spare` | Stand-ins are gone. `standby_reads` and `kept` test both holders |
| planner's `a_hot_range_gets_a_standby…` | Trades of standbys are gone. A failover can again put two hot ranges on a node |
| planner's three tests of steal | The allocator no longer reads steal. `spells` has a slow member emptied within 80 s, where it was 5, and sim's `swaps` has the first seconds |
| sim's `time_to_relief`, and its two tests of stolen CPU | "Is cordoned" became "owns nothing", since a swap does the work. Seeds and time limits are the same |

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| sim's `where_all_own_nothing_moves…` | As strict: fewer moves in all, which may come later |
| sim's `a_gateway_says_where…` | As strict: stalled probes keep the slow writer from swapping. The assertions are the same |
| sim's `an_owner_that_is_cut_off…` | As strict: six nodes, so that an owner is cut off with its standby in the ring. It must still answer wrongly without the safeguard |
| sim's `writes_that_miss_their_tick…`, `a_busy_node_compacts_before…`, planner's `the_noise_of_an_incident…` | Stricter: a tenth of the late writes, three flushes for six, and 6 changes of standby for 48 |
| sim's `heirs` and `snapshots`, query's `kept`, metrics' `model`, the model of followers | As strict: the old seeds draw the same, and there are more cases |
| The other tests of `room`, `line`, the budget and credits | As strict: moved or given new arguments. Room elsewhere no longer affects the order |
| Pairs: subqueries, expressions, growth, the copy, and the lower bound of a range | Stricter: all of 0.6.0's worlds again, and five known issues now pass |
| Pairs: ranges, crash loops, and `a_steady_rate…` | Stricter, but short of 0.6.0: 43 named cases and a skew of 20 s are left to known issues. No seed has a second history of its own |
| `exact::a_remote_read…` | Stricter: gauges too, and an oracle for each sample in place of a share. It runs 150 seeds. Seed 346 fails, as do [5 of 2,400 fresh ones](ha-pace.md#what-each-part-gave), and is a known issue |
| Two known issues of pairs: a restart that counts twice, and a target in step | As strict: fewer seeds for one, and a like history for the other. Both still expect the right answer |
| rules' `the_patterns_of_a_rules_expression…`, e2e's `present` | Stricter: the first must now pass, and the second has scans |
| ingest's `relabelled` and `fuzz`, e2e's `import_after_move` and `fixture` | As strict: sums skip the new stale markers, and the setup moved |
| 16 scripts of known issues | Each has a test of the right answer in its place. Those of many tenants and of the cold standby no longer use real processes. Colliding pods may still make one false step, and what remains of that fault and of a backfill's label has no test |

## Promises that were weakened

| Page | Before | Now |
| --- | --- | --- |
| [Overload](../docs/overload.md) | A lasting overload is refused after half a second, and leaves no backlog | The excess waits up to 20 s |
| Overload | Flushes go before cheap queries | They go after, and can be held back for 30 s |
| [Operations](../docs/operations.md) | A slow node is cordoned, usually within 2 to 4 s | It swaps within about 2 s if its standby can accept, and is cordoned after up to a minute |
| [Placement](../docs/internals/placement.md) | A standby could carry its own databases and its owner's | It is not replaced for its load |
| [Guarantees](../docs/guarantees.md) | With right clocks, a pair's answer is PromQL's over one replica or the splice | It may lack readings that a slow scrape put out of order. The known issues have two more exceptions |
| [HA pairs](../docs/ha-pairs.md) | With right clocks, a slow scrape at a switch is guarded against | It counts as a restart while the count is small |
| [The log](../docs/internals/log.md) | At most one extra slot a second | One for each tick |
| [Rules](../docs/rules.md) | Only refusals of its own tenants hold an alert | A token that cannot be checked holds every tenant's alerts |

Four old faults are now stated as limits, on the pages for writing, migrating, querying and tenants. They are not fixed, though two of them have left the known issues: the lone line and the lone node.
A new test allows writes to wait 3 s if a borrower dies just after a swap, where the guarantee for a node with a warm standby is 1.5 s.

## After this reading

The overload's former count is `known_issue_no_query_fails_from_2_s_after_a_lasting_overload`, and the pairs' seed 346 is a known issue too. The other edits that are proposed here were not made.

e2e's `a_flood_is_refused_before_it_starts…` then failed in one whole run of three, since it saw no 200 refusals. It dates from when a lasting overload was refused at once. Now a query is refused only after 20 s, and two nodes can answer its 200 clients in about that time.
Its flood has 700 clients now, and its assertions are the same.
