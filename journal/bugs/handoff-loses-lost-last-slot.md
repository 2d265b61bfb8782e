# A handoff discarded records that the owner still had

**Found by** the outside test of the operator's tools.

**How it showed.** The last slot of an idle log was lost, and its writer got SIGTERM. The database was taken by force, and its queries
failed for good.

**Cause.** A successor asked for a flush only if its replay met a gap, and a missing last slot looks like the log's end. The owner did
notice, at the first request for its tail. But by then the successor had claimed the manifest, so the owner could not flush.

**Fix.** The successor asks for the tail once before it claims. If that fails, it asks for the flush.

**Test.** `sim::gaps::a_lost_last_slot_costs_a_planned_handoff_nothing` fails without it. It runs with and without the note of the
log's end.

**Cost.** One more call between the two nodes, for which no write waits.
