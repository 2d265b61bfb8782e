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

**Limit.** Over 80,000 lines with one stream, time and text still stop the run, with a message that says so.
`known_issue_more_identical_lines_than_a_reply_may_have_are_copied` shows it under a limit of 5,000.
No fix was tried for that. Loki's API cannot page among such lines, though a metric query could count them.
