# A node whose PUTs failed stayed ready, and refused OTLP and Loki requests with new names (narrowed)

**Found by** the outside test of limits, in [the fix for lookalikes](bug-stream-id-counts-twice.md). d01889f took those requests.

**How it showed.** The store failed one node's PUTs. Each request with a new name waited 4.5 s there and got 503, while `/ready` kept its load balancer sending.

**Cause.** A gateway stores a new spelling itself, and readiness did not look at a cordon for the store.

**Fix.** Such a gateway fails `/ready`, if members that are well have its roles of gateway and querier.

**Test.** `a_gateway_that_cannot_put_leaves_its_load_balancer_while_others_can_serve`, which failed before.

**Cost.** The other gateways and queriers carry its requests, although it could have answered most.

**Still open** for a sender that knows only that node, or where it is the last gateway or querier. A peer could store the spelling for it, which needs a new
request between nodes, and was not built. `known_issue_a_gateway_that_cannot_put_takes_new_names` is expected to fail.
