# A filter found a reread line by its second reading

**Found by** reading, after [the same fault with levels](levels-of-real-loggers-are-missed.md).

**How it showed.** Ten lines with positions were stored with no `observed_timestamp`, flushed, and sent again with one. Queries showed ten lines without it. A filter on the second reading's time should have found none, and found all ten.

**Cause.** Copies are told apart only among the blocks that a search keeps. The first copy's block lacked the label's name, so its word filter ruled it out, and the second copy passed for the line.

**A wrong guess.** The first test gave both readings a time in nanoseconds, as OTLP does, and passed with no fix. A block's filters have keys for words and for ids that mix letters and digits, and none for a plain number.
So the usual reread was right, by luck. The fault needs a first reading without the label, or values with words in them.

**Fix.** A test of that label rules out no block and no file. It is still applied exactly, to the copy that counts. This is in storage's `Prefilter`, so that no caller has to know.
A text has two labels outside its identity. The other is the level, which follows from the identity and the line's time, so its copies agree and it keeps its pruning.

| Weighed | Verdict |
| --- | --- |
| Keep a pruned block as a rival of those that pass | Right for any label. But every search that finds something would read the times of the blocks that it now skips |
| Leave the filter out of LogQL's prefilter | As small, but every line would be put together before it is tested |

**Cost.** An equality filter on `observed_timestamp` now also reads the blocks that have no such label. It was not measured.

**Test.** `a_filter_on_the_observed_time_sees_the_reading_that_other_queries_show` failed before, on the first reading without the label.
