# Series that began in the past passed every limit, and shut other tenants out

**Found by.** The test of the fixes to the engines of samples and spans. The fix of `bug-backfill-counts-ended-series.md` had caused it, so no
release has it.

**How it showed.** Under a limit of 1,000, six groups of 900 series each began three hours before the last, and then reported the present. All
5,400 were active. On a node of 512 MiB with the default limit, 800,000 series got in so, and another tenant's sixteenth series was refused for
good. Senders whose backlogs begin at different times do the same.

**Cause.** A new series is weighed at its own time alone, and one that is known is never refused. So each hour of the past had the whole limit to
give, and what it gave could go on into the present. There it counted against what all tenants share.

**Fix.** A tenant that is over its limit at its newest sample gets no new series at any time. What a tenant has over the most that a lone one may
have is left out of the sum that the others are weighed against.

**Rejected.** Weighing a new series against all later times: an import would be refused beside live series that fill the limit. Refusing a known
series as it moves on: that loses samples of series that were admitted, and would hit every series just after a cutover.

**Test.** `limits::series_that_begin_in_the_past_and_go_on_neither_pile_up_nor_take_anothers_room`, which counted 1,000 series under a limit of 100
before the fix. From outside, 550,000 series now get in, against a limit of about 524,000, and the other tenant is refused nothing.

**Cost.** A backfill is refused while its tenant is over the limit in the present.

**Left open.** Groups that are all admitted at different past times before any of them goes on still pass the limit together. Several tenants that
each pass their shares so may still use up what all share; that was reasoned, not tried.
