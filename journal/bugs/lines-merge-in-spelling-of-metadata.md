# Lines that differ only in how a metadata name is spelled count once (open)

**Found by** comparing the [fix for streams](stream-id-counts-twice.md) with the promise that distinct inputs stay distinct.

**How it shows.** Two requests each have a line of one stream, nanosecond and text. One has the metadata `a.b="1"`, and the other `a_b="1"`. Both are acknowledged, and one line is returned.

**Cause.** A line is known by its translated metadata, so these are [identical lines](identical-lines-merged.md).

**Tried, and undone.** A hash of the names as sent went into the origin, as that of [bad bytes](lines-merge-in-bytes-that-are-no-text.md) does. Both lines then counted.
But it changes the origin of every line that has `_` in a metadata name, such as `trace_id`. A request of 100 such lines, sent to a node of 0.3.0 and resent through a new gateway,
then counted 200 for good, where it counts 100 without the change: [an old writer knows no aliases](rolling-upgrade-doubles-lines.md).

| Also weighed | Why not |
| --- | --- |
| Mark only one spelling | With the alias that a resend across the upgrade needs, it still merges with the other. Without, such resends double. |
| Keep each name's first spelling in the bucket, as for streams | Metadata names have no bound, and would fill the objects that metrics share. |

**Left to try.** The same hash, in a release that no longer runs beside 0.3.0.

**Test.** `known_issue_lines_that_differ_only_in_the_spelling_of_metadata_both_count` is expected to fail.

**Ended** by [knowing a line by what was sent](../line-identity.md), for lines dated after the upgrade.
