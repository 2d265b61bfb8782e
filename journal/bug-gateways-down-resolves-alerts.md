# With split roles, an outage of the gateways resolves alerts (open)

**Found by.** The outside test of the operator's tools.

**How it showed.** The only gateway was killed for 40 s. An alert that held was resolved, and a recorded series had a hole.

**Cause.** Rules write straight to the owners, so their probes work while no sender can write.

**What was weighed, and not built.** Taking a map with no gateway for an outage. It would stop the rules of a cluster that is left without one, and silence
the alerts on absent data that should tell of it.

**Test.** `known_issue_rules_wait_for_senders_that_could_reach_no_gateway` is expected to fail.
