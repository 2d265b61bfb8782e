# After a costly trace search, a shorter one missed traces

**Found by.** An outside test of traces.

**How it showed.** A search took over a second, so another node helped. The same search with an end between a trace's two matching spans then lacked that trace, for as long as the result was kept.

**Cause.** The helper was sent the same task as a shard, whose reply has only each trace's newest match. The asker kept those as a page, which claims to have every match of its time.

**Fix.** A helper gets a task of its own kind, and returns a page, with the time from which it is complete. Only what has read the spans makes one.

**Test.** `no_kept_result_changes_an_answer_of_traceql`, in the query crate, failed before in 6 of 120 seeds.

**Cost.** A helper's reply has 24 bytes for each matching span of the winning traces, and not for each trace.
