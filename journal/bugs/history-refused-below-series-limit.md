# History was refused for a tenant that never reached its limit

**Found by** the outside test of the operator's tools.

**How it showed.** With 900 live series under a limit of 1,000, hours of 900 series from the day before got a final 400.

**Cause.** A writer added its own count at the sample's time to the others' counts at their newest samples. The tenant never had that sum. A writer with no recent samples also reported long-idle series.

**Fix.** All writers report their counts at the cluster's time, and shares are only for series that count then. A series of the past is refused only if its writer alone has the whole limit at that time.
One that begins in the past needs a share when its samples reach the last hour. Before, it needed none, so backdating passed the limit.

Dealing shares for each past time was weighed. An import would then wait two rounds for every four minutes of history that has a new series.

**Test.** `within_limits::history_takes_no_share_of_the_clusters_limit_and_may_catch_up`.

**Cost.** Series whose samples are all over an hour old can reach the limit on each writer. A sender that catches up from over an hour behind waits for shares, and is refused if its tenant is at the limit by then.

**The outside test of this fix** found `catch-up-refuses-established-series`. Series that were stored without a gap from 3 hours behind get 400 on reaching the last hour, if newer ones have filled the limit. 0.5.0 took them, past the limit.

**Fix.** A series that goes on needs no share again. Those of one past time are within the limit, and so are the newer ones, but for the tenth beside a runaway. So it is refused only once the tenant is known to have 210%, which still bounds backdating.
A 503 was weighed, but would hold up all of that sender's samples for as long as its tenant stays full.

**Tests.** The test above now expects all 490 series to go on. `grants::series_that_catch_up_have_one_more_limit_beside_those_that_began_meanwhile` shows the bound.

**Cost.** Backdating can take a tenant to 210%, and a little further between two reports. `--tenant-series` still refuses such series on a full writer.
