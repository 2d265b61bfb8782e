# A tenant behind one gateway got only a share of its rate

**Found by** a reading of [the design](../tenant-limits.md).

**How it showed.** With four gateways and `ingestion_rate: 1000`, a tenant whose senders all reached one got 503 past 250 samples a second.

**Cause.** Each gateway allowed an equal share.

**Fix.** Twice a second, gateways tell the coordinator what they took, and it tells each how far all together are ahead of the rate (`core/src/throttle.rs`). Between answers, a gateway scales what it takes by its recent share of the flow,
so that 48 gateways do not each take the whole burst. With no answer, or until an upgrade from 0.5.0 has ended, shares are equal.

Dealing shares of the rate by demand was weighed. A Prometheus sends in bursts and changes gateways every 20 to 40 s, so its share would often be at the wrong one.

**Tests.** `within_limits::a_tenant_has_its_whole_rate_at_one_gateway_and_no_more_at_all_of_them` failed before. `throttle::a_flow_gets_its_rate_and_no_more_however_it_is_spread` has 48 gateways.

**Cost.** One new message, sent only while some tenant has such a limit. A new coordinator allows one more burst. A tenant's flood at one gateway now slows its senders at the others.
