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

**Cost.** No request. Slots are kept up to 3 s longer, or 10 s under a coordinator of 0.2, which notes nothing.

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
