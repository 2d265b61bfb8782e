# Replies to a paused peer held the memory for queries

**Found by** a reading of the code in an outside test. It has not been shown on a real node.

**How it showed.** In a test of one connection, a caller that had stopped reading kept its reply in the worker's memory for as long as the test waited.

**Cause.** An unsent reply counts against the memory for queries. A paused process's kernel keeps its connections open, and a write to one had no time limit.

**Fix.** A connection for queries is closed once it has not taken a packet, of 384 KiB at most, in 10 s.

**Test.** `pipe::tests::the_replies_of_a_caller_that_stops_reading_are_dropped` fails without the limit.

**Cost.** A querier that resumes after such a pause has those tasks run again.
