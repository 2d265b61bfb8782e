# Raising the retention rewrote recorded samples without their expired input

**Found by** the outside test of rules.

**How it showed.** A sum of 101 samples became 1 after their epoch had expired, the retention was raised and the node restarted.

**Cause.** A rule learned of expired records from the floor, and from marks in databases. The floor had fallen, and the marks had gone with the epoch.

**Fix.** A checkpoint holds the floor that the group last saw. When that falls, it counts as a removal up to where it may have been by then.

**What was rejected.** Taking each deleted epoch for a loss at unknown times would have frozen recent samples as a matter of routine.

**Test.** `a_longer_retention_changes_no_sample_whose_input_went_with_its_epoch`.

**Cost.** About 130 bytes in each checkpoint. A retention that was raised under 0.5.0 in the 65 minutes before the upgrade is not known.
