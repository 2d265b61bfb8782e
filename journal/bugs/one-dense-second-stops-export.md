# A second with 80,000 lines stopped every export and import

**Found by** the outside test of the operator's tools.

**How it showed.** 100 services each had 800 lines at one whole second. Every run stopped there, and advised raising a limit that has no setting.

**Cause.** A page must have all lines of its last time, so its limit was doubled until the source refused it.

**Fix.** When the source refuses, that instant's streams are listed and read one by one. That also serves for Loki's limit of 5,000.

**Test.** `a_second_with_more_lines_than_a_reply_may_have_is_copied_stream_by_stream` failed before. **Cost.** A query for each stream of such an instant.

## One stream, and traces

That left one stream with more lines at an instant than the source gives, and a second with more traces than a search lists.

**Fix.** The stream's lines are cut at the middle text of the last page, by a template that compares texts. The second is cut by the last digits of the traces' ids, and the run fails if that misses a trace which a full page has shown.
A regex for "sorts before" was weighed, but grows with the square of the texts' common start.

**Tests.** `one_stream_with_more_lines_at_an_instant_than_a_reply_may_have_is_copied_by_text` and `a_second_with_more_traces_than_a_reply_may_have_is_exported_by_id` failed before. They read through a proxy with Loki's limit of 5,000. No real Loki or Tempo was asked.

## Lines with one text

That left over 80,000 lines with one stream, time and text, and traces whose ids end in the same four digits.

**Fix.** Lines of one text are cut by their metadata. Once a whole page is identical, a metric query counts those lines, and the rest are read apart from them. An import sends more than 8 MiB of one instant in several requests, each with a key.
Traces are cut by as many digits as it takes, and a source that ignores that filter fails the run at once.

**Tests.** `more_lines_of_one_text_and_time_than_a_reply_may_have_are_copied` and `more_identical_lines_than_a_request_may_have_are_copied_and_exported`, with 150,000, failed before. So did the test of traces, once its ids shared five digits.

**Cost.** The command holds all lines of that stream and instant in memory.
