# A kept result counted lines that had been deleted

**Found by.** The outside test of the core. The second case below was a lead, which later tests of both the core and the operator's tools
then showed.

**How it showed.** A query, a shorter retention that deleted 100 lines, a longer one, and the same query: 100, and 0 with `no-store`. And
the reverse: a query that waited for a paused writer while the retention was cut stayed short after the raise.

**Cause.** A kept result was voided only between its own floor and the present one, which were nearly equal again. It also bore the floor of
its survey, though its steps were computed on later maps.

**Fix.** Three ways, for three cases. A deletion is marked in the database's `Changes`, like a write. A survey names the first epoch, and a
result that knew an earlier one is void, since an expired epoch takes its marks with it. And reads note their floors in the query's figures,
so that a result is voided between the lowest and highest that went into it.

**Test.** `sim::retention::a_deletion_is_reported_as_a_change_by_an_owner_and_by_a_dormant_manifest`, which failed before. In
`results::tests`: `a_floor_that_rose_and_fell_during_a_task_leaves_no_step_short` and
`an_epoch_that_was_deleted_between_two_equal_floors_leaves_no_step`.

**Cost.** When an epoch expires, results that reach into it are computed anew once.

**What did not work.** A count of the floor's falls in the map would cover all three. It needs a new layout of the map, which would have
ended rolling upgrades.
