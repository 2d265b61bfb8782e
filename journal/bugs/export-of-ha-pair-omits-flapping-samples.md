# An export of an HA pair omitted or repeated a failing target's scrapes

**Found by** the outside test of clients. 0.5.0 passes: [the fix of ended series](ha-remote-read-revives-ended-series.md) brought it.

**How it showed.** For a target that answered every third scrape, an export and a remote read had 1 sample of 40. A repeated export dropped rows that it had written before. And the scrape before a gap came twice: 119 rows for 108.

**Cause.** Raw reads leave out what an instant selector hides. That takes two replicas' markers within a minute for one ending, so such a series shows only from the later replica's sample on, which raw reads left out too.
And any sample of the second replica in a hole of the first counted as a missed scrape.

**Fix.** Three changes:

- A raw read has a sample wherever an instant selector shows the series again, unless that would put a counter out of order.
- A sample beside a hole that its own replica has too fills nothing.
- A remote read that is for a range selector hides no sample, and an export asks in that way. So a replica whose clock is ahead keeps its last scrapes.

**Test.** `the_copy_has_each_scrape_once_of_a_target_that_keeps_failing` and `a_read_for_a_range_has_the_last_scrapes_of_a_replica_whose_clock_is_ahead` failed before.

**Cost.** Not timed.

**A first fix was undone.** It let instant selectors ignore a marker that its replica took back within a minute. The outside test of that fix found both series of a label that changed back, for the 18 s of a skew, and a hole of 20 s in a remote read.
`a_label_that_changes_and_changes_back_shows_one_series_at_every_moment` failed with it.

**Rejected on paper.** Sending each hidden sample with a marker a millisecond later would serve both kinds of reader, but a step at that very millisecond would count two series.
