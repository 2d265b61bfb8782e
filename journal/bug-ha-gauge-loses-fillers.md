# A gauge of an HA pair can lose the samples that fill a short gap (open)

**Found by** the outside check's probe of a failover. [The fix that keeps counters from stepping back](bug-ha-restart-after-switch-steps-counter-back.md) caused it.

**How it shows.** The first replica has 5, a gap, and 5 again. The second has 9 in that gap, and nothing else. Its samples within 200 s of a switch are not shown.

**Cause.** Showing them would add a fall that neither replica saw. A counter that one replica reads with a lead leaves such samples too, and there that fall is a false reset.

**Not fixed.** The two histories have the same samples. Judging by the name alone would take the protection from every counter that lacks `_total`, as those of OTLP and of recording
rules often do. A selector that names the replica label shows all samples.

**Test.** `pairs::known_issue_a_gauge_that_falls_only_at_a_switch_has_its_gap_filled` is expected to fail.
