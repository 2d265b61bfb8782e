# After an index file was given up, sound spans were not found

**Found by** the outside test of the operator's tools. After `accept-loss` of an index file, its spans were counted but not found by id, and
`fsck` called their segment damaged for good.

**Cause.** The file just left the list, and a segment that no index names is taken not to have the trace.

**Fix.** A segment has its own locator of traces, so an index only spares asking it. The lost file leaves an entry of size 0, and look-ups and
listings ask the segments of that time themselves. So they do for a segment whose sequence is below every index file's. That mends a bucket in
which the release before gave up the oldest index. If it gave up a later one, nothing in the list shows it.

Building the index again would need a job that reads segments without replacing them, beside their own compactions.

**Tests** (`traces/tests/traces/losses.rs`). `giving_up_an_index_file_loses_no_trace_and_no_name` found 38,610 of 100,000 traces before, and
`a_segment_that_has_outlived_its_oldest_index_is_still_found` none of 100.

The script that found it no longer runs. It waits for exactly three files: the flush, the segment and the index. A flush now has [a spare](lost-span-file-blocks-new-traces.md)
too, so there are two and then four, and it gives up waiting. With four, and the last two taken for the segment and the index, it passes.
`damage::after_a_trace_index_is_given_up_fsck_is_clean_and_every_trace_is_found` does the same on a real node, and also demands all 20 spans where the script asks only for equal counts.

**Cost.** About three more requests for each such segment in a look-up, until it expires.

Asking each segment whose times no index covers was considered too. It finds nothing once indexes have been merged across the hole, or if the lost file was
one of a run: the list then looks like a sound one. Only asking every segment would do, which is what the index is there to avoid.

**Where the release before gave up a later index,** only reading every segment's ids shows it, and `fsck` does that. It now says to run `accept-loss` on the segment that it names.
The owner checks that segment against the index, and if it lacks a trace, adds one tombstone for all of the database's segments. Nothing is given up.
`one_segment_that_fsck_names_gives_the_tombstone_that_all_such_lack` shows it. In a bucket that d01889f had left so, a real node found 24 of 40 traces before the command, and all after it.
Each look-up then asks every such segment until it expires.

**That missed a segment that had been merged again,** as that of every quiet database is. An outside test of the fix found 40 of 360 traces, with `fsck` clean and `accept-loss` calling each file sound.
The check of such a segment passed over the spans from before the list's next expiry, since 0.3.0 lets an expired index go without a tombstone. In a merged database that was all but the last span.
It now passes over only those below the map's floor, and `accept-loss` over none. `fsck_names_a_segment_that_was_merged_since_unless_what_no_index_has_is_expired` was seen to fail without that, and the
outside test now finds all 360. `fsck` looks up every trace of such segments, and after a raised retention it also names those whose index 0.3.0 expired.

## Without the command

Until that command was run, look-ups were short with no error. The list cannot show the hole, and it was held that nothing else does. But 0.3.0 marks all times as changed when it gives anything up, to void
kept results, and that mark's start stays in the manifest for good.

**Fix.** New marks start a nanosecond later, so one from the very start of time is 0.3.0's. A reader of such a manifest adds the tombstone for all segments itself, and so does `fsck`. The next owner
stores it before it answers, and moves the mark. Nothing is woken, and no span is read.

**Test.** `fixture::traces_are_found_although_the_release_before_gave_up_their_index` starts on a bucket that d01889f left so, in a dormant and a live database. Both that release and the code before this found 48 of its 80 traces.

**Cost.** 0.3.0 left the same mark when it gave up any other object of spans, or restored a manifest from its spare. Look-ups in such a database also ask each
segment that it had at the upgrade, until those expire. While a node of 0.3.0 owns the database, look-ups are as short as before, and once it has the tombstone that node cannot merge its indexes.

[A lost segment then fails new traces too](old-mark-spreads-lost-file.md).

**Still open,** by a reading: 0.3.0 marked nothing when an index expired. If that was not the oldest, and the retention is then raised over spans that a later segment has kept, those take the command.
`known_issue_a_segment_whose_later_index_left_no_tombstone_is_found` is expected to fail.

**Closed for a retention that is raised after the upgrade to 0.5.0.** See [upgrade-at-one-point.md](../upgrade-at-one-point.md).

## Why the rest stays

This, [a wrongly merged index](restored-trace-index-is-merged-out-of-order.md) and [given-up labels](given-up-history-shows-by-range.md) were all made by 0.3.0 or earlier, and end with its files.
One more sign was looked for, and found: an index of those releases notes no last sequence. But every index that they wrote has that sign, sound or not, and a later merge can remove it.
Distrusting them all would make every look-up in such a bucket ask each old segment, and [fail new traces when one is lost](old-mark-spreads-lost-file.md), so it was not built.
Only reading each segment's ids tells a sound index from a short one, which is what `fsck` does.

## All old indexes are distrusted

It was built after all, since a wrong answer is worse than a slow one or a named failure. Every reader adds a tombstone for the segments that have spans from before the upgrade from 0.4.0 or earlier. That replaces the mark of 0.3.0 and the floor of the upgrade,
and covers an index that was [merged wrongly](restored-trace-index-is-merged-out-of-order.md). Nothing is stored: a purge asks each segment anyway, and a stored tombstone would be added anew after each compaction.

**Test.** `fixture::traces_are_found_although_nothing_shows_that_0_3_0_dropped_their_index` takes the marks out of the bucket that d01889f left.

**Cost.** About three requests for each such segment in a look-up, until it expires, also in a bucket that 0.4.0 founded. A lost one fails look-ups of new traces too. Buckets that 0.5.0 or later founded pay nothing.
