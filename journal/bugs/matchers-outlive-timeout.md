# A selector's regular expressions outlived the query's time-out

**Found by.** Attacking [the fix of their memory](matcher-regex-caches-memory.md), with its script at the new limit.

**How it showed.** Four series have a label of 30 KB of random `a` and `b`. A query with 1,024 matchers like `a!~".*a..................x7"` got 503 after
its 2 s. The node, a debug build, was still at work on it 25 s later. Its memory peaked at 121 MiB.

**Cause.** The indexes tested every matcher on every value of a label without giving way, and each of these tests takes milliseconds.

**Fix.** Those loops are asynchronous, and test through `re2::MatchPacer`, which yields by the text's bytes times the pattern's parts.

**Rejected.** Making `Matcher::matches` return at once for a cancelled query: its false answer could be kept in a cache.

**Test.** `slow_matchers_stop_with_their_query`, and `slow_matchers_of_new_series_stop_with_their_query` for unflushed labels, and `slow_matchers_of_streams_stop_with_their_query` for logs. All failed before the fix.
The first timed a turn by a time-out of 1 ms, which polls at least twice. It read 233 ms on a busy machine against its bound of 200, and now times each poll together with the yield after it, in which the query's other tasks run.

**Cost.** Not timed. One search still runs to its end, over at most the 32 KiB that labels may have. The filters of spans have such loops too, which were not changed or tried.
