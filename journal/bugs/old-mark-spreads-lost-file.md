# Where 0.3.0 had marked all times, a lost segment failed new traces (narrowed, and still open)

**Found by** an outside test of [the fix for indexes that 0.3.0 gave up](accepted-index-loss-fails-fsck.md), which caused it.

**How it showed.** 0.3.0 had replayed spans of 0.2.1, or restored a manifest. After the upgrade an old segment was lost, and 17 of 20 new traces got 503 with its name.

**Cause.** Both leave the mark of a given-up index, so look-ups ask every segment of that time.

**Fix,** for the replay, which takes no damage. Its mark is the table's first, and giving a file up makes two, so a first mark no longer counts. If 0.3.0 gave up an index of a database that it had
never written spans to, and crashed before its next commit, only the first is stored. That takes `fsck` and `accept-loss`, as before.

**Test.** `a_repair_by_the_release_before_shows_until_it_is_forgotten_and_a_later_one_never`. The script that found it passes with its upgrade from 0.2.1.

**Cost.** None.

**Still open,** and now for [every segment from before an upgrade from 0.4.0 or earlier](accepted-index-loss-fails-fsck.md#all-old-indexes-are-distrusted), which replaced that fix and its test. Those queries fail by name until the segment is restored or given up.
`known_issue_a_needless_tombstone_lets_a_lost_segment_fail_no_new_trace` is expected to fail.

| Option | Why not |
| --- | --- |
| Pass over a lost segment that no index names | If its index was given up, traces would be short with no error |
| Know a restored manifest by its marks in all three signals | They overwrite the mark of an index that was given up earlier |
| Have the owner check each segment, and drop a needless tombstone | A writer would read all of a database's spans beside its writes, and dormant ones would have to be woken |
