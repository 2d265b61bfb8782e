# A manifest that was put back from a backup lost records in silence

**Found by** the outside test of the operator's tools.

**How it showed.** A database lost its manifest and that one's backup before its next flush. With both put back from a `treering backup`, queries gave 100 of 300 records, and `fsck` passed.

**Cause.** A backup strips an open database's manifest of its logs, but kept its version and token. That is just what an owner writes when it has flushed everything.

**Fix.** Such a copy has version 1 and no token. A map that knows of any owner refuses it by name, and `accept-loss` then keeps its files and prints what goes. If the map knows of none, the search for lost claims lists the logs again,
and the copy's replay points, which it now keeps, give every record.

**Test.** `sim::backup_runs::a_manifest_from_a_backup_hides_no_record_of_the_live_logs` has both cases.

**Cost.** None. The manifests in a backup that 0.5.0 wrote keep the fault until the next run replaces them: nothing tells them from those of a database that was closed.

Lowering only the version was the first plan. With its token left, the copy would refuse the claim that lists the log again, and with its replay points at the end it would skip that log.

## What is left of it for backups of 0.5.0

Such a manifest is refused by name once the map knows of a later one, so within seconds of the first newer node that owns the database. `a_manifest_from_a_backup_of_0_5_0_is_refused_by_name_after_an_upgrade` holds that, and needed no change.
The loss therefore takes all of these: 0.5.0 is killed, the database has not flushed since the backup, both manifests are lost, and the backup's are put back before a newer node has opened it.
`known_issue_so_is_one_that_is_put_back_before_any_later_owner` is expected to fail.

The manifest cannot tell, but the log can: an owner releases a database there before it closes it. The map no longer names that owner, though, so every wake during an upgrade would have to read every log, and ahead of their collection.
A wrong verdict would shut a sound database. That was weighed, and not built.
