# A gateway that woke from a pause ignored new rules

**Found by** the outside test of the operator's tools.

**How it showed.** A node was paused while a tenant got its first `drop_labels` and `drop_lines`. On waking it took the requests that had waited, which their sender had retried elsewhere. Deltas of 50 summed to 100, and lines with passwords were stored.

**Cause.** A gateway confirmed a tenant's rules only if its own copy had some.

**Fix.** A write takes its policy from the map, and no longer from a copy that follows every 500 ms. If the map is stale, writes wait up to a second for a fresh one, once for each lapse.

**What was rejected.** Owners could fence parts by the version of the rules. But some would take their part before others refused, and the retry would [count twice](stale-gateway-drops-by-removed-rule.md). Refusing all writes on a stale map would stop every tenant whenever the map cannot be read.

**Test.** `a_gateway_that_was_paused_follows_the_rules_that_came_meanwhile`.

**Cost.** When a gateway has not read the map for 2.5 s, its writes wait for up to a second.

## A gateway that cannot get the map

One that got the map from neither the store nor the coordinator went on without a tenant's first rules, for up to a minute.

**Fix.** The fence that was rejected above. It became safe once [labels go by record time](../relabelling-by-time.md), since a part that one owner has taken now keeps its labels in the retry. Owners refuse parts from before the last
change of `drop_lines` or relabelling. An owner can be as stale as its gateway, so the command returns only once every owner has confirmed the fence.

**Test.** `a_gateway_that_cannot_get_the_map_stores_no_line_that_a_tenants_first_rule_drops`, in the simulation.

**Cost.** If a database has no owner for a minute, a change of rules is stored but answers 503.
