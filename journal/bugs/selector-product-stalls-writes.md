# A few requests with a policy header stalled all writes

**Found by** an outside test of 0.6.0.

**How it showed.** A reader with 256 selectors sent four queries whose header had 256 others. Another tenant's write got no reply.

**Cause.** An intersection made all 65,536 pairs, and compared each with all before it, on the threads that serve writes.

**Fix.** An intersection is both lists, and a record must match a selector of each. Only a stored group needs the pairs, and they are counted first.

**Test.** `an_intersection_of_two_full_lists_has_no_more_selectors_than_they`, and the random comparison beside it.

**Cost.** None. Such queries are now answered, and the write took 0.1 s.
