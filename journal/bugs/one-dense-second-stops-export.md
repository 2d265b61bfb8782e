# A second with 80,000 lines stopped every export and import

**Found by** the outside test of the operator's tools.

**How it showed.** 100 services each had 800 lines at one whole second. Every run stopped there, and advised raising a limit that has no setting.

**Cause.** A page must have all lines of its last time, so its limit was doubled until the source refused it.

**Fix.** When the source refuses, that instant's streams are listed and read one by one. That also serves for Loki's limit of 5,000.
One stream with more lines at one time than the source gives still stops the run, with a message that says so, and so do 80,000 traces in one second.

**Test.** `a_second_with_more_lines_than_a_reply_may_have_is_copied_stream_by_stream` failed before. **Cost.** A query for each stream of such an instant.
