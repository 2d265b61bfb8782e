# With split roles, an outage of the gateways resolved alerts (partly open)

**Found by.** The outside test of the operator's tools.

**How it showed.** The only gateway was killed for 40 s. An alert that held was resolved, and a recorded series had a hole.

**Cause.** Rules write straight to the owners, so their probes worked while no sender could write.

**Fix.** Rules' writes fail while the map has no gateway, so it is an outage like any other. This had been rejected for fear of silencing alerts on absent data, but those fire
while writes fail.

**Test.** `rules_wait_for_senders_while_no_gateway_is_up`, on real nodes with a real Alertmanager, which failed before.

**Cost.** A cluster with no gateway records nothing and resolves nothing. A gateway stays on the map for a few seconds after it dies, and those times are evaluated without their records.

**Still open.** Gateways that run but that senders cannot reach, as behind a failed load balancer, see the same as if the senders had died, and that needs an answer. So no fix is possible.
`known_issue_rules_wait_for_senders_that_could_reach_no_gateway` is expected to fail.

**Closed** for recorded series by [revisions.md](../revisions.md): they are revised once the senders get through.
