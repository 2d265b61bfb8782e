# After an outage that spanned a cutover, a flood took the places of active series

**Found by** the outside test of the core.

**How it showed.** All nodes were killed as a cutover was announced, and started 65 s after it. A flood came first, and all 80 active series were then refused for good.

**Cause.** Seeds were sent only until 60 s after a cutover, even if none had been.

**Fix.** An open database whose owner knows of no whole round of seeds is tried for an hour. A series that comes after a flood and before its seed is still refused until that arrives.

**Test.** `within_limits::active_series_keep_their_places_after_an_outage_that_spans_a_cutover` failed before.

**Cost.** An old database that is opened anew in that hour sends its seeds once more, unpaced.

**Failed runs.** With this change, `nodes_that_are_starved_more_and_more_keep_their_leases` failed at seed 7, and after a first [fix for shared delays](shared-delays-move-a-lease.md) at seed 25769803786. It passed once a new coordinator allowed for silences.
