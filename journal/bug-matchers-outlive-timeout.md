# A selector's regular expressions outlive the query's time-out (open)

**Found by.** Attacking [the fix of their memory](bug-matcher-regex-caches-memory.md), with its script at the new limit.

**How it showed.** Four series have a label of 30 KB of random `a` and `b`. A query with 1,024 matchers like `a!~".*a..................x7"` got 503 after
its 2 s. The node, a debug build, was still at work on it 25 s later. Its memory peaked at 121 MiB.

**Cause.** Not traced. Most likely the index tests every matcher on every value of a label without giving way, and each of these tests takes milliseconds.

**Not fixed.** Those loops are in each signal's index, and are not asynchronous. Making `Matcher::matches` return at once for a cancelled query
would be short, but its false answer could be kept in a cache. A lower limit on the count would not do either: more values make up for fewer matchers.

**Test.** `slow_matchers_stop_with_their_query`, marked as expected to fail. With 128 matchers, it did not yield for 10 s.
