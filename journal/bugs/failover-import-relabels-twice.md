# An import after a move dropped every sample, and said that all were stored

**Found by** an outside test of the manual's move to another region.

**How it showed.** The tenant kept `env=prod` and then dropped that label. The copy had 10 of 30 samples after the import.

**Cause.** The source shows stored labels, and the target ran the same rules on them again. The `keep` no longer found its label, and senders are not told of drops.

**Fix.** [A rule that both clusters have is applied once](../imports-after-a-move.md). Samples that a second run would change are stored as they are, behind the fence. The import counts what the target's other rules drop, and says so.

**Test.** `import_after_move::relabelled_samples_deltas_and_levels_equal_those_of_a_cluster_that_never_failed` and `an_import_names_what_the_targets_further_rules_drop_or_cannot_be_applied_to` failed before.

**Cost.** Such an import needs the rights to read and delete, and closes its times to deltas. For a tenant with relabelling, the command decodes each series once or twice more.
