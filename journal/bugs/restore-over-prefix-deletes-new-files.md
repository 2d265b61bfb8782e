# A restored backup reused the names of files

**Found by** the outside test of the operator's tools.

**How it showed.** A backup was copied over its prefix, which had not been emptied. All 309 lines that were acknowledged afterwards
failed with a missing file.

**Cause.** Both runs began from one map, so they had the same tokens, and counted their stems from zero. The sweep marked the first
run's files as dead, a flush then wrote one of those names, and the sweep deleted it. A base under a reused name kept its old content,
since the outcome of its put-if-absent was ignored.

**Fix.** An owner counts its stems from the map's time in milliseconds, so no name comes twice. A base whose name holds other bytes
fails its commit.

**Test.** `sim::lost_manifests::a_backup_that_is_copied_over_its_prefix_reuses_no_name` and
`a_base_is_not_taken_for_written_if_its_name_holds_another` fail without it.

**Cost.** About 10 more bytes in each file's name.

Teaching the sweep to spare such names would have left the bases, and anything else that takes a name to mean one content.
