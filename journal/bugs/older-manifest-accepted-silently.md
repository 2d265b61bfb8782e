# An older manifest was taken as it was

**Found by** the outside test of the operator's tools.

**How it showed.** A live database's manifest was restored from a copy that was some flushes old. Queries gave 16 of 40 lines, and
`fsck` was clean.

**Cause.** The map knew a manifest's version only from the last dormancy. The log had been trimmed past the copy's replay point, but
that is usual for a quiet database, so the scan skips ahead.

**Fix.** Each lease's report has the version of its spare, and the coordinator raises the map's `woken_from` to it, in its routine
write. The map's layout is unchanged. An older manifest is refused by name. An owner lets go of a spare's slots only once the map
refuses that spare, so a copy that is accepted still has its log.

**Test.** `sim::lost_manifests::an_older_copy_of_a_live_manifest_hides_nothing` kills the node at 39 moments, and lacks acknowledged
records without the fix.

**Cost.** No request. Slots are kept up to 3 s longer, or [until the map is written again](log-deleted-before-map-knows.md).

Footers could say where each database's last section lay, which would need no map. That is a new layout of slots, which would stop a rolling
upgrade, and says nothing once a later owner has another log.

## If every node dies before the map knows

A copy from before a takeover, or the loss of a new database's folder, still passed if the whole cluster died within 3 s of the opening.

**Fix.** The map does have the lease. A new process that is about to be elected reads the manifest of each lease that was never reported. If that lacks the
claim, it looks through the logs for the database's sections under later tokens. An owner logs nothing before its claim, so each proves one, and is
claimed again in order. The heir then replays them all, and nothing is lost.

**Tests.** In `sim::lost_manifests`, `a_rollback_to_before_takeovers_that_no_map_recorded_loses_nothing` and
`the_loss_of_a_folder_that_no_map_recorded_loses_nothing`. Both failed before.

**Cost.** An election after such a crash takes one more round trip, and about four if a lease was never used. Until it, `fsck` sees nothing wrong, and a
new node answers no query of such a database without its owner.

A marker for each opening was set aside. It would be lost with the folder, and would add a round trip to every takeover, or else refuse a sound spare.

## If only the owner dies

The outside test of that fix killed the only writer at its first acknowledgment, and kept the coordinator. That made the database vacant, which forgot
the lease, and the loss of the folder then passed in silence.

**Fix.** A coordinator that ends an unreported lease reads the spare, and notes its version as the owner's report would have. It also restores a claim that is
lost already, from that member's logs. No failover waits for either.

**Test.** `sim::lost_manifests::a_coordinator_that_outlives_an_unreported_claim_does_not_forget_it` failed before.

**Cost.** Three GETs for each such lease, and a scan of the member's logs if it was never used.

## If an heir is quicker than the coordinator

If both manifests were lost in the 2 s between that death and the failover, an heir claimed first. So it did if the look before an election failed, which
only logged a warning. And a member that read without the owner trusted the older manifest. Readings of the code found these, and the simulation showed each.

**Fix.** Every node remembers the unreported leases of the maps that it has seen. If the manifest shows no claim under one, an heir looks through that holder's logs
before its own claim, and does not open the database until it has. A query that finds such records waits for an owner.
Writing the model showed a hole in that: an heir that had loaded the manifest before its rollback loaded it again, and did not look. It now starts over.

**Tests.** In `sim::lost_manifests`, `an_heir_that_outruns_the_coordinator_finds_a_lost_claim_itself`, the two `so_does_one_` after it, and
`a_query_without_the_owner_does_not_trust_a_manifest_that_has_lost_its_claim`. All failed before. The model `lost_claims` breaks without any one of the looks.

**Cost.** None if the last lease was used. After one that was not, that database's takeover takes about four more round trips.

A failover that waited for the coordinator's look would let one slow folder [hold up every database](slow-manifest-stops-election.md).

## If the heir starts after the failover

Such a node had never seen the lease. If it claimed while the coordinator still could not read the dead owner's log, that log was never replayed.
The test of this fix found a second way: with no heir for some minutes, the coordinator deleted that log, since no manifest listed it.

**Fix.** The map that ends an unreported lease lists it, until a later owner has reported, and heirs and readers look through its holder's logs. The list follows the map's body,
where 0.3.0 does not look, so the upgrade still rolls. No log is deleted that has records under a token that the map has had no report of.

**Tests.** In `sim::lost_manifests`, `so_does_one_that_starts_after_the_failover` and `a_log_whose_claim_is_lost_is_kept_until_an_heir_comes`. Both lacked an acknowledged record before.
The model `lost_claims` breaks without `ListLease`.

**Cost.** About 15 bytes in the map for each such lease. A new node's takeover after a lease that was never used takes the four more round trips too.

**Limits.** A coordinator of 0.3.0 drops the list. [Past 16 holders](many-unreported-holders-hide-a-claim.md), one mark stands for all.

**The fix caused a loss,** which an outside test of it showed on real nodes. The collector asked for that report in a map that it read *after* the manifests. If a database that a rolled-back map
called dormant woke in between, its log was deleted while its manifest listed it. It asks the earlier map again: `nor_is_its_log_deleted_if_it_wakes_while_the_other_manifests_are_read` found 0 of 10 records before.

Having a new node read every log of the cluster would need no list, but would slow every takeover that follows a start.
