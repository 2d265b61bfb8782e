# All rules stopped, silently, while the only querier was cordoned

**Found by** the outside test of the operator's tools, with split roles. d01889f has it too.

**How it showed.** The store took 1.5 s for the querier's PUTs. Writes and queries worked, but no rule ran, no alert was sent and nothing was logged.

**Cause.** Groups are shared among the queriers that are not leaving, and a cordon or a drain counts as leaving. Only the last writer was spared.

**Fix.** If every querier is leaving, they all stay evaluators. The same look at compactors found nothing: an owner compacts for itself when there is none.

**Test.** `rules_run_while_the_only_querier_is_cordoned`, which failed before.

**Cost.** A lone querier that is stopping evaluates until it exits, and not only until it begins to hand over.
