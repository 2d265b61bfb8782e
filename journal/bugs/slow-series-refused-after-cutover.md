# After a cutover, a runaway took the places of established series (fixed)

**Fixed by** [seeds](../seeds.md), which replace all that follows.

**Found by** the outside test of limits. 0.3.0 has it too.

**How it showed.** A tenant is at its limit, and a runaway metric goes on asking. After a cutover with 45 s of notice, series that came every 60 to 240 s were refused for good.

**Cause.** The count is kept for each epoch, and a series keeps its place only if it is introduced. That took a sample during the notice, which is two minutes, or less in a cluster's
first ten. Introductions are paced, so even such a sample could be passed over.

**Fix.** A tenant within an eighth of its limit is not paced. When the pace is over, the old owner reads the labels of that tenant's other active series, from memory and from its files, and
introduces them itself, until that succeeds or a minute after the cutover. The parts are those that gateways send, so no format changes.

A runaway can gain a whole limit at a cutover, and the next epoch takes only one limit of introductions. So the series that the old epoch was itself told of go first, if they have come. Those that have not go last.

| Attempt | What failed |
| --- | --- |
| The owner's round alone | At a second cutover the runaway's series took all the introductions |
| An introduced series that has not come goes first for five minutes, since it may be slow | An outside test of this fix had 600 series that ended 20 minutes before. At a second cutover they displaced 400 of 500 live ones, which 0.3.0 kept. `introduced_series_that_never_came_displace_none_at_the_next_cutover` was seen to fail with that put back |
| The pace runs from an epoch's announcement | With two epochs announced, the second's early round ran before the first had any series. It now runs from the first's start |

**Tests.** `tenants::series_that_are_quiet_around_a_cutover_keep_their_places_beside_a_runaway` fails without the owner's rounds. `introductions.rs` has a takeover, and second cutovers.
On one node with a limit of 5,000, all 2,000 quiet series were refused after each of two cutovers, and now none is.

**Cost.** For a tenant near its limit, introductions come within one scrape interval, and each owner reads its files of living series up to three times. Labels of series that ended in the last hour
are stored in the new epoch too. An owner of 0.3.0 sends nothing itself.

**Still open.** If a cutover brings more than the tenant's limit to one writer, some series must go, and it is chance which. An outside test of the operator's tools met that by scaling in from three writers
to one, and by lowering the limit. New ranges can also be less even than the old: on two nodes at their limits, up to 599 of 4,000 quiet series were refused at a second cutover. And an heir cannot tell
which series a runaway gained. A series with no sample between two cutovers looks like one that is gone, and gets only the room that a runaway leaves.
The rounds are ordered only within each database. So one that is slow, or on another writer, can find its room taken by another's series that never came. That is from reading the code.
The three `known_issue_` tests in `introductions.rs` are expected to fail.

**Two attempts at that, not kept.** Each passed all three.

| Attempt | What failed |
| --- | --- |
| Take every introduction that memory affords | Nothing bounds a runaway any more: it fills each new epoch before the introduced series come, and all are introduced to the next. `a_cutover_counts_each_series_once_and_a_writers_ranges_together` failed |
| The same, and introduced series hold their places against new ones | Series that had ended shut out new ones of a tenant within its limit. `introduced_series_that_never_came_displace_none_at_the_next_cutover` and `an_introduced_series_counts_toward_the_limit_only_from_its_first_sample` failed |

**Why no rule does all.** Just after a cutover, a tenant sends a limit of new series, and none of its old ones has come yet. If those have ended, it is within its limit, so the new ones must be taken.
If they are only slow, they come later, and must be taken as established. The same can happen at every cutover. So after two, a writer has refused a tenant within its limit, or refused an established series,
or holds three limits where two are promised. And the default limit is what one writer's memory affords, so the series of three full writers do not fit in one by any rule.
