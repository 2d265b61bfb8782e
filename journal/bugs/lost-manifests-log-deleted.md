# Logs were deleted while their manifests were missing

**Found by** the outside tests of the operator's tools (a dead writer's log) and of the core (a live one's, as
`lost-manifests-free-the-log`).

**How it showed.** A manifest and its spare were deleted, and put back 30 s or 3 minutes later. Queries then succeeded with 5 of 20
records, and `fsck` was clean.

**Cause.** `listed_logs` failed if only the manifest was missing, but took two 404s for a database that was never opened, and so needs
no log. The simulation's test of lost manifests overwrote them with junk, which takes another path, and never deleted them.

**Fix.** `listed_logs` fails without a manifest, or with one that is older than the map knows it to be. Nothing needs the answer for a
database that was never opened: its first owner soon writes a manifest, and deletion can wait for that. A writer also keeps a released
database's slots until the manifest has reached its own token, since its claim could otherwise land after the log had gone.

**Test.** `sim::lost_manifests::no_log_is_deleted_while_both_are_missing` gives 20 of 40 records without it. The model can now take
both away and put them back.

**Cost.** While a database that is not dormant lacks its manifest, no departed writer's log is collected, and its last writer's log is
not trimmed. It was already so for a manifest that fails its checksum.
