# Halves that were cut off one way took turns (narrowed)

**Found by** a lead from an outside test, where writes once stalled for 13.4 s. The simulation showed it.

**How it showed.** One half of 2, 4 or 6 nodes heard the other, and was not heard. The office changed hands again up to 25 s after the cut, and every database moved.

**Cause.** The losers' heartbeats still arrived, and put them back on the map until they were found to be deaf. As members they did not count the coordinator against them, and so won a tie.

**Fix.** A member that the coordinator has never answered counts it, as a node off the map does.

**Test.** `sim::failover::halves_that_are_cut_off_one_way_do_not_take_turns` failed before.

**Cost.** If a coordinator dies before it has answered anyone, and the rest are a tie, as one of two is, they elect by the rule that waits about a second longer.

**Still open.** With four nodes or more, the first winner can take so long to drop the other half that this elects its own, up to 5.7 s after the cut. With the grant wait, writes then wait over 7 s.
`known_issue_and_one_goes_on_within_7_s` is expected to fail. Denying that rule to such members was rejected without building: the death of a new coordinator would then cost 5.5 s.

**Closed: the grant wait is gone, so writes go on with the last election, which the test above bounds.** See [upgrade-at-one-point.md](../upgrade-at-one-point.md).
