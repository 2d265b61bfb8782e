# A cordon gave an open database to a standby that had loaded nothing

**Found by** an outside test at full size, which killed every writer. Writes resumed after 100 s, although every database had opened after 49.

**How it showed.** Four owners that were serving were cordoned for slow listings. Cold standbys sealed their logs, and one database was then shut for 41 s. Meanwhile 30 standbys and 22 moves loaded beside the 18 databases that writes waited for.

**Cause.** There were three.

1. A cordon waited for a warm standby only if its reason was `slow`. A late listing gives the reason `store`, although what is open needs no listings.
2. A member that was probed only as a control for another was judged by that probe. Every listing asks every machine of the store, so with one slow machine it was a lottery.
3. The planner began loads with no regard to what was still shut.

**Fix.**

1. Any member that can still store keeps its databases until standbys have loaded them. A verdict for listings gives way to a graver one, so a member that then loses the store waits for nobody.
2. A control is never judged, unless its own heartbeats have made it a suspect by the end of the probe. Without that exception, the second node of a zone that had lost the store lost a round, and one seed of the simulation waited 8.1 s against a limit of 7.
3. While a current database is opening, no move begins and no standby or taker begins to load. One that has been shut for a minute no longer counts.

The special cases for a leaver's takers and for a joiner's first database stay. They order the loads of one member while nothing is shut.

**Test.** In the planner's `health` tests, `an_owner_that_can_store_keeps_its_databases_until_a_standby_has_loaded_them` and `a_member_that_is_probed_only_for_comparison_is_never_cordoned`, and
`openings::no_standby_or_taker_begins_to_load_while_a_current_database_is_opening`. All three failed before.

**Cost.** An owner whose PUTs take up to 1.2 s keeps writes late until its standby is warm. After a restart, the first databases to open have no standby until the last has opened, or for a minute.
The restart at full size has not been repeated.
