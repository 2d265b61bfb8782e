# A node whose PUTs failed stayed ready, and refused OTLP and Loki requests with new names

**Found by** the outside test of limits, in [the fix for lookalikes](stream-id-counts-twice.md). d01889f took those requests.

**How it showed.** The store failed one node's PUTs. Each request with a new name waited 4.5 s there and got 503, while `/ready` kept its load balancer sending.

**Cause.** A gateway stores a new spelling itself, and readiness did not look at a cordon for the store.

**Fix.** If that PUT fails, or has no answer in 1 s, another member makes it on the same condition (`node/helped.rs`). Such a gateway also fails `/ready`, if members that are well have its
roles of gateway and querier. That alone was the first fix, and did not help a sender that knows only one node.

**Tests.** `a_gateway_that_cannot_put_takes_new_names` and `a_gateway_that_cannot_put_leaves_its_load_balancer_while_others_can_serve` failed before.

**Cost.** A PUT of spellings that takes over 1 s is made twice. The other gateways and queriers carry a cordoned one's requests.

**What stays.** The gateway must still be able to read the object, and a member of 0.3.0 does not help.

**Replaced** by [translating with no state](../otlp-names.md).
