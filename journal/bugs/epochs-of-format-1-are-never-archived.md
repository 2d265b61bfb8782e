# Epochs that fell dormant in format 1 were never archived

**Found by** the outside test of the archive and of repairs.

**How it showed.** They stayed in the map and got no filter, with the warning that a database was not at rest.

**Cause.** Such a manifest still lists its last log. The summary had a rule of its own, by which any log meant that the database was awake.

**Fix.** It uses the readers' rule, `Manifest::is_at_rest`: a manifest of the version that the map has is whole.

**Test.** `sim::archive::a_dormant_manifest_that_still_lists_its_log_of_format_1_is_summarized`.

**Cost.** None.
