# An import after a move replaced right recorded samples with wrong ones

**Found by** an outside test of the manual's move to another region.

**How it showed.** Nodes on the old prefix backfilled their rules from no new input. The import copied those samples, and they hid the right ones for good. By reading, `ALERTS` went the same way.

**Cause.** Remote read shows a recorded sample as any other. The target stored it as a sender's, which wins over a rule's and is never revised.

**Fix.** The target says since when it has had each rule, and the import [leaves out what the source's rules gave](../imports-after-a-move.md) from then on. Senders' samples of the same name are still copied. Where the target will not revise its own, the import names the times that differ.

**Test.** `import_after_move::what_the_old_regions_rules_give_without_senders_replaces_nothing` failed before.

**Cost.** One more read of the source for each recorded metric and window, and one of the target for alerts and for windows over a day old.
