# A gateway that woke from a pause refused deltas despite `single_senders`

**Found by** the outside test of the operator's tools.

**How it showed.** The setting was stored while a node was paused for 4 s. On waking it refused that tenant's deltas for good, as `no_sender`.

**Cause, fix and cost.** Those of [the former retention](paused-gateway-refuses-by-former-retention.md), whose test sends such a delta too.
