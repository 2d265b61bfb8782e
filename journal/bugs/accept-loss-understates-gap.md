# `accept-loss` of labels gave up a gap's samples without saying so

**Found by** an outside test of the operator's tools.

**How it showed.** A file of labels and a slot were lost. `accept-loss` of the labels named the times up to minute 3. Once the slot was restored, queries of minutes 4 to 10 succeeded without that series.

**Cause.** A lost file of labels is given an end at the newest sample that its database can read, and the command printed that. A gap's samples are later, and name their series by the same file.

**Fix.** The command's times take in each gap that builds on the file.

**Test.** `damage::labels_that_are_given_up_are_said_to_take_a_gaps_samples_too`, on a real node, was seen to fail without it.

**Cost.** None. The samples are still lost, since nothing else has their labels.
