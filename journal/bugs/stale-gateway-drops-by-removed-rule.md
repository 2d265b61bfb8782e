# A gateway went on dropping records by rules that had been removed

**Found by** the outside test of the core under faults.

**How it showed.** `drop_lines` and a relabelling `drop` were removed while one node was paused or cut off. After the command had returned, that node answered 204 to samples and lines that no query ever showed.

**Cause.** The command waits until every *fresh* map has the change, but writes use a map of any age, and relabelling an older copy still. Owners fence only erasures, and never see a request that is dropped whole.

**Fix.** A request with dropped records is acknowledged only once the bucket has confirmed the map, and its policy has the rules that were applied. That runs beside the write. Relabelled samples are written only on a fresh map with the same rules, so that a retry does not store them under two names. Otherwise the reply is 503.

**Test.** `a_gateway_that_is_cut_off_acknowledges_no_drop_by_a_removed_rule`, in the simulation, and `a_gateway_that_cannot_confirm_its_rules_acknowledges_no_drop`.

**Cost.** Requests with dropped records share the reads of the map that queries make, up to about 25 a second for 64 nodes. Tenants with such rules get 503 while a gateway cannot read the map, where other tenants' writes go on for a minute. The effect on latency was not measured.

**Rejected.** Confirming with the bucket before every relabelled write would add a trip to the store to each acknowledgment. So a machine that is paused together with its clock can still relabel by former rules for a moment, though it drops nothing.

## That fix made samples count twice

**Found by** the outside test of this fix. `drop_labels` was changed under load, for a tenant whose relabelling drops a part of each request. Samples and deltas that were in flight counted twice.

**Cause.** The confirmation ran beside the write. When it found new rules, the sender got 503 for samples that were stored under the former labels, and its retry stored them under the new ones.

**Fix.** A request with dropped samples is written only after the confirmation. For lines it still runs beside the write, since no rule changes a line's identity.

**Test.** `samples_that_are_resent_across_a_change_of_rules_count_once`.

**Cost.** Such a request waits for one shared read of the map before its write. Not measured.

Labels now [go by record time](../relabelling-by-time.md), so relabelled samples need no fresh map, and a machine that is paused with its clock relabels rightly too. Drops still need the bucket's confirmation.
