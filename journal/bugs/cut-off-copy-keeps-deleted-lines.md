# A deletion on a copy left a file that a stopped round had brought

**Found by** an outside test of copies.

**How it showed.** After a move to the copy, a deletion was `processed` while a file in the bucket still had its line.

**Cause.** The round had copied a file of a later owner, and stopped. The copy's nodes granted lower tokens than that file's, and an owner spares unlisted files of higher tokens as a successor's.

**Fix.** The first node skips 2²⁴ generations, so its tokens are above any that the source granted within half a year of the copy's map.

**Rejected.** Listing every file at the start takes hundreds of requests, and misses one that lands later. The leap of a backup map would pass the copy's own backup map, whose restore could then grant a token twice.

**Test.** `sim::stopped_rounds::nodes_on_a_copy_sweep_the_file_of_a_later_owner_that_a_stopped_round_left` fails without the fix.

**Cost.** None.
