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

**Cost.** No request. Slots are kept up to 3 s longer, or 10 s under a coordinator of 0.2, which notes nothing. A copy from before a
takeover is still accepted if the whole cluster died within 3 s of that takeover.

Footers could say where each database's last section lay, which would need no map. That is a new layout of slots, which would stop a rolling
upgrade, and says nothing once a later owner has another log.

**Still open** in those 3 s. `sim::lost_manifests::known_issue_a_rollback_of_both_to_before_a_takeover_is_noticed_after_any_crash` is expected to fail.
