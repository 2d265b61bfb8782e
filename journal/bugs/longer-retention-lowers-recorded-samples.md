# Raising the retention rewrote recorded samples without their expired input

**Found by** the outside test of rules.

**How it showed.** A sum of 101 samples became 1 after their epoch had expired, the retention was raised and the node restarted.

**Cause.** A rule learned of expired records from the floor, and from marks in databases. The floor had fallen, and the marks had gone with the epoch.

**Fix.** A checkpoint holds the floor that the group last saw. If that falls, times that read below where it may have been by then are still not revised.

**The first form of that fix froze sound samples,** as its outside test showed in `floor-jitter-freezes-recorded-samples`. It took each fall for a new removal, which put all times since an earlier deletion in doubt again. And the floor falls by milliseconds in plain use, since it follows an estimate of the present.

**What was rejected.** Taking each deleted epoch for a loss at unknown times would have frozen recent samples as a matter of routine.

**Test.** `a_longer_retention_changes_no_sample_whose_input_went_with_its_epoch`, and `nor_does_it_freeze_the_times_since_an_earlier_removal`.

**Cost.** About 130 bytes in each checkpoint. A retention that was raised under 0.5.0 in the 65 minutes before the upgrade is not known.
