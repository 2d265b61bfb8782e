# The offsets of pages are taken for positions (open)

**Found by** the outside test of clients.

**How it showed.** Each request had lines with `offset` 0 and 20, and the same lines recurred in that second in the next request. 7 of 15 were stored. The replies named a repeat.

**Cause.** A bare `offset` [is trusted](../twins-in-any-order.md#a-bare-offset) where each line of a stream has its own.

**No fix is known.** A file that is read again gives the very same requests: equal times, texts and offsets, and new observed times. Keeping these would double that file, which was an earlier bug.
An `Idempotency-Key`, or another name for the attribute, tells the two apart.

**Test.** `known_issue_twins_count_if_each_of_their_requests_has_the_offsets_of_several_pages` is expected to fail.
