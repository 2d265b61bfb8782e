# No limit counted the series that have exemplars

**Found by** the outside test of clients. With both limits at 100, 5,000 series each brought an exemplar. 4,900 series were refused, and all 5,000 exemplars stored.

**Cause.** An exemplar is a line in a stream of its series. Those streams were exempt from the limit on streams, since series have one of their own. But exemplars are
written beside the samples, whatever becomes of those.

**Fix.** They have the tenant's limit on streams, counted apart from its logs, with a metric in the place of a service. Dropping the exemplars of refused series was the other option,
but Prometheus sends exemplars without their samples, so a request cannot tell.

**Test.** `exemplars_have_a_limit_of_their_own_and_rules_checkpoints_have_none` in `logs`.

**Cost.** A tenant with more series that have exemplars than `--tenant-streams` has the rest's exemplars refused. A refused series may still have its exemplar stored, within that limit.
