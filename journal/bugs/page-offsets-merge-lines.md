# The offsets of pages are taken for positions (no fix is possible)

**Found by** the outside test of clients.

**How it showed.** Each request had lines with `offset` 0 and 20, and the same lines recurred in that second in the next request. 7 of 15 were stored. The replies named a repeat.

**Cause.** A bare `offset` [is trusted](../twins-in-any-order.md#a-bare-offset) where each line of a stream has its own.

**No fix is possible.** A file that is read again gives the very same requests: equal times, texts and offsets, and new observed times. Keeping these would double that file, which was an earlier bug.
An `Idempotency-Key`, or another name for the attribute, tells the two apart.
The reply does not always name the repeat: if both requests have the same lines and offsets, the second passes for an unchanged resend.

**Test.** `the_offsets_of_several_pages_pass_for_a_file_that_is_read_again_unless_requests_have_keys`. The manual states the rule, and a tenant can [refuse such lines](../unidentified-lines.md).
