# Series that began in the past passed every limit, and shut other tenants out

**Found by.** The test of the fixes to the engines of samples and spans. The fix of `bug-backfill-counts-ended-series.md` had caused it, so no
release has it.

**How it showed.** Under a limit of 1,000, six groups of 900 series each began three hours before the last, and then reported the present. All
5,400 were active. On a node of 512 MiB with the default limit, 800,000 series got in so, and another tenant's sixteenth series was refused for
good. Senders whose backlogs begin at different times do the same.

**Cause.** A new series is weighed at its own time alone, and one that is known is never refused. So each hour of the past had the whole limit to
give, and what it gave could go on into the present. There it counted against what all tenants share.

**Fix.** One rule: whenever a sample would make its series count at a time when it did not, it is weighed against those that count then. That holds for a
new series, for one that comes back after an hour, and for one that goes on into a time at which others began. A series that keeps up meets no
such beginning, so it is never refused, even while its tenant is over the limit after a cutover.

**First attempt.** It gave no new series to a tenant that was over its limit in the present. Groups that were all admitted before any went on still passed
the limit together, and the tenant's backfills were then refused too.

**Rejected.** Weighing a new series against all later times: an import would be refused beside live series that fill the limit.

**Test.** `limits::series_that_all_begin_at_different_times_pass_the_limit_neither_at_once_nor_by_steps`, and
`series_that_begin_in_the_past_and_go_on_neither_pile_up_nor_take_anothers_room`, which now allows the limit and not twice that. Both failed before the fix.

**Cost.** A series that is over an hour behind can have its later samples refused, if its tenant is at the limit at their time.
