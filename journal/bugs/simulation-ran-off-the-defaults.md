# The simulation and the planner's tests ran off the product's defaults

**Found by** [the change of the tick](../acknowledgment-gate.md), and a review of the checks.

**How it showed.** The simulation ticked at 275 ms and `serve` at 200, where several tests failed. The planner's tests let half of twelve writers own, though up to 48 all do.

**Cause.** The flag and `Config::new` each had a default, and only the flag's was changed. The planner's tests had a constant of their own.

**Fix.** `Config::new` has the product's tick, and `the_flags_defaults_are_those_of_a_nodes_config` keeps the two equal. The planner's tests share `ALL_OWN_UP_TO` with the product.
The overrides are named `LONGER_TICK` and `HALF_OF_A_DOZEN`, and most tests of placement run in both layouts.

| Failed on the defaults | Cause | Outcome |
| --- | --- | --- |
| The last seeds came late | Each database took its share of half the time left anew, so four took 73% of the notice | Fixed: the pace never slows within a round |
| A read waited 180 ms in a handoff | It waited for a slot, a second after the handoff. By the code, a leaver could close a dismissed standby's lease before retiring it, and then could not say that it had never served | It now acts on the map before it closes, and the test passes. Other changes moved the draws too, so that does not prove the cause |
| 6.31 PUTs a second for a limit of 6, and 8.50 for 8 | The limits included a log of 3.64 slots a second, which now has 5 | The tests bound the PUTs beside the log's by the same 2.36 and 4.36 |
| No compaction where one was expected | Twenty writes in a row no longer spanned a flush | The test writes on both sides of one |
| Seven owners of twelve, where half should own | A leaver that is heard late is counted, and thirteen writers have seven owners. One too many stays for 90 s | [Fixed](shrink-leaves-a-log-too-many.md) |
| Where all own, a new standby had not loaded its database | It was the database's last owner, which cannot follow what it owns | [Fixed](last-owner-is-a-cold-standby.md) |
| Seed 307253: a node was not ready 30 s after the last fault | By its log, a member that could not reach the store was declared well while all had store errors. It was then cordoned again, which doubles its probation to 40 s | [Fixed](relapse-keeps-node-unready.md) |
| A slot was read 25 times, for a limit of 24 | A replay that came during a shared read waited for the next, though this one brought its section | Fixed: it takes its section from that read. Seven seeds then gave 17 to 20 |

The false cordon under store errors did not show again.

**Cost.** Seeds of a node's later databases go as fast as its first one's. The simulation stores more slots, and so takes longer. Neither was measured.

## An attempt that was undone

Commits 1e7cc886 to 378d3d2e also had an owner make way if it lost only the store. That moved sound owners when a tenth of requests went unanswered. Eight simulations failed in the one whole run,
which also had [a new fence](lost-seal-loses-acknowledged-lines.md), and all was taken back. The rest has since returned.

## Other seeds

`TREERING_SHIFT` showed three tests to pass only by their seeds.

| Test | Failed | Outcome |
| --- | --- | --- |
| `a_store_that_fails_or_is_slow_for_all_…` | 1 run of 6 | [Fixed](shared-delays-move-a-lease.md) |
| `nodes_that_are_starved_…` | 4 of 6 | [Narrowed](shared-delays-move-a-lease.md) |
| `a_store_that_throttles_…` | 6 of 6 | [Open](throttled-store-favours-one-writer.md) |

Most scenarios still give a writer one range, where the product gives four. Those of failover use four, and so does `they_also_hold_with_every_setting_at_its_default`.
