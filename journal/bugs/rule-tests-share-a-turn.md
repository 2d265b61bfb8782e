# Tests of rules failed now and then

**Found by.** The test of the fixes to rules.

**How it showed.** In one run of five, `a_series_that_ends_during_a_move_is_marked_stale` and
`a_rule_past_its_limit_has_no_alerts_and_renews_none` failed as if their rules had been stored late.

**Cause.** By reading, not by a trace: the turn to read YAML was a static, which all tests of a process shared. While one test waits for
another's turn, its paused clock runs ahead.

**Fix.** The turn belongs to the `Ruler`, of which a node has one.
