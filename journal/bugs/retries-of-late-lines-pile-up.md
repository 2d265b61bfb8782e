# Late lines of many streams got 503 for as long as they were retried

**Found by** a rerun of [the outside test of memory](late-lines-load-indexes-past-memory.md), which had failed on busy cores.

**How it showed.** A tenant had 100,000 streams with lines all over the past hour. Of 64 pushes of 20 late lines, 40 still got 503 after 40 s of retries. The script judges only memory, and so passed.

**Cause.** The decoded indexes were several times the cache, so each push decoded them all again. A search went on after its request had timed out, and each retry began another beside it.

**Fix.** Searches cache a partition with a hash in place of each stream's labels (`logs/src/twins/search.rs`). A retry of the same part waits for the search that is under way, or takes its result, until a compaction or a deletion changes the files.

**Tests.** `late_lines_do_not_fetch_indexes_again_whose_labels_pass_the_cache` and `the_retry_of_late_lines_waits_for_the_search_that_outlasted_its_first_attempt`.

**Cost.** Searches and queries no longer share decoded indexes. A retry that a gateway joins with other requests than before is searched again.

**Weighed.** Cancelling a search at its request's deadline would end the pile, but one that needs longer would then never finish. Acknowledging without it would merge twins in silence.
