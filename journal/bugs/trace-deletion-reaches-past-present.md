# A deletion of traces by query took traces of the future

**Found by** reading the code, and shown by an outside test.

**How it showed.** A sender was 90 s fast. Deletions with an end ten minutes ahead kept its line and took its trace.

**Cause.** The traces' handler let the search read `start` and `end`, and so missed the clamp to the present.

**Fix.** All three handlers get their times from `StrictParams::time`.

**Test.** `a_deletion_of_traces_by_query_ends_at_the_present`.

**Cost.** None.
