# A stack trace counted twice when its batch was resent with more lines

**Found by** the outside test of clients, in [the fix for storms](identical-lines-merged.md): 462 lines for 440. d01889f counted them rightly.

**Cause.** A trace with one frame twice, logged at two milliseconds, looks like a storm. The recurring lines of the request's first and last milliseconds were
known by the whole request, so a longer resend had other origins for its first.

**Fix.** Each instant of an edge is known by its own lines and the next instant inwards (`logs/origin.rs`). The request on the other side of the edge cannot share that, and a
resend that keeps the edge does. One that buries the edge has no origin there, which is an alias of any.

The first attempt hashed a whole edge. An edge widens with the request's disorder, so the test of this fix doubled a trace again with one late line.

Asking more of a storm was the tester's idea. It would still double the frame that stands twice, and would lose it where a batch ends inside a trace.

**Test.** `stack_traces_with_a_frame_twice_count_exactly_when_they_are_batched_anew`, at every cut.

**Cost.** Two senders of one stream whose storms have the very same edge now count it once, as they do the lines inside.

**Still open.** A resend that is cut anew inside an edge's millisecond, or that begins with just the millisecond in which the first request ended, doubles that millisecond's
recurring lines. A storm that goes on sends the same bytes, and must lose nothing. `known_issue_a_resend_that_begins_with_the_last_trace_counts_it_once` is expected to fail.

**Ended** for lines with [a position or a key](../line-identity.md). Without either, this is a stated rule.
