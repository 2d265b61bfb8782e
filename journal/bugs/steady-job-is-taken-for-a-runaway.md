# A large, steady job is taken for a runaway (open)

**Found by** the outside test of imports and limits. The code before [the related fix](runaway-metric-starves-its-own-job.md) shows it too.

**How it shows.** A job has 60 metrics of 20 series, and one more metric fills a `max_global_series_per_user` of 20,000. Three new series of another of its metrics get 400, at 100% of the limit.

**Cause.** `Claims::make` judges a service by its size, growing or not: a fortieth of the limit on one writer, and at least 1,000 series.

**Fix.** None was tried. Writers would have to know which names have grown, or deal large services only a part of the extra tenth.

**Test.** `known_issue_a_large_steady_job_may_grow_beside_a_runaway_metric` is expected to fail.
