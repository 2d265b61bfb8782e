# Twins of one request counted once if only one had an observed time

**Found by** the outside test of clients.

**How it showed.** 12 of 20 lines with an attribute named `offset` were stored, with a clean reply.

**Cause.** Identical lines of a request are numbered, but apart for each origin. These two had different origins, of which one is an alias of the other. So both had number 0, and the second passed for a copy.

**Fix.** A line takes the next number while it would be a copy of an earlier line of its request. All other lines keep their numbers, so resends across an upgrade still count once.

**Test.** `twins_of_one_request_both_count_if_only_one_has_an_observed_time` failed before. Its first form passed, since two instants are both edges of a storm.

**Cost.** One more hash for each line of an instant that has several origins.
