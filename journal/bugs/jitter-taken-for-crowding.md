# A store whose latency varies by seconds is taken to be crowded (fixed)

**Found by** the outside test under load. It came with [the fixes to the incident](../narrow-incident.md).

**How it shows.** GETs take 20 ms to 2.5 s at random, whatever the load. A cold query of 260 GETs then takes 5 to 24 s, where it always took 4.9 s. Answers are right, and that latency is far
beyond the 20 to 200 ms for which times are promised.

**Cause.** `budget/src/crowd.rs` compares the quickest reply of each 250 ms with the best of 20 s. The replies to a burst of requests come later and later, just as from a queue, so the
bound is halved. With few requests each reading is a single draw, and the bound stays low.

**No fix has been built.** A node cannot see the others' requests, so it cannot test whether the delay follows the load. Two changes would ignore the jitter: waiting for more slow readings, and
widening the threshold by their spread. Both also let a real queue stand for longer, and the incident recovers with a margin of only 10 s. Either needs that run repeated on idle cores.

**Test.** `known_issue_a_store_whose_latency_only_varies_is_used_in_full`, which is expected to fail.

**Fixed since,** by [deleting the guess](../store-tail.md). Nothing now lowers a bound because replies begin late.
