# A runaway metric left no room to its own job, and leaves none under a small limit

**Found by** the outside test of the core.

**How it showed.** `big{job="api"}` filled a `max_global_series_per_user` of 20,000, and three series of `other{job="api"}` were refused. Under a limit of 2,000 on four writers, those of any job were.

**Causes.** A service was taken for a runaway by all of its series, so one metric made it one. And a runaway needs 1,000 series on one writer.

**Fix** of the first: a service is weighed without the tenant's largest metric, if that has run away. Ignoring services would let one with many growing metrics take all the room.

**Test.** `grants::a_runaway_metric_leaves_room_to_its_job_but_a_runaway_job_gets_none` failed before. **Cost.** A service that runs away beside another's runaway metric can take the extra tenth.

**Still open** is the second, for limits under about 4,000: `known_issue_a_metric_that_fills_a_small_limit_leaves_room_to_others`.
A threshold of 200 passed the outside test, but not one that sent 2,800 series of one metric in one request under a limit of 2,000, and expected 800 refusals.
A lower threshold would take any large metric for a runaway, and [small limits would no longer be exact](runaway_metric_starves_other_services.md). Writers would have to report which metric was refused.
