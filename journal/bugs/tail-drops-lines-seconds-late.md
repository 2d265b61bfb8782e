# A busy tail dropped lines that were seconds late

**Found by.** The outside test of logs and traces.

**How it showed.** At 5,000 lines a second, a line that was 26 s late was named in `dropped_entries`. Only lines over 5 minutes late may be.

**Cause.** The first look read at most 100,000 lines. A new line in a second that it had not read cannot be told from the old ones.

**Fix.** Every look reads in pages of whole instants, and keeps only ids of what it will not send. So the first covers all 5 minutes. The
limit of 100,000 now counts new lines: it had counted those read again, so a few late lines on a busy stream closed the tail. Seconds are
forgotten a minute later than before, since polls may fail for that long.

**Test.** `lines_under_five_minutes_late_are_sent_however_busy_the_stream`, with 210,000 lines and 42 late ones. It had got 20.

**Cost.** Opening a tail reads all matching lines of the last 5 minutes, and counts 32 bytes for each against the query's memory. A tail too
broad for that, or for the query time-out, is refused. Not timed.

**What did not work.** A count and a sum of hashes for each second would be smaller, but needs the same read.
