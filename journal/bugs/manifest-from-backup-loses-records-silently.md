# A manifest that was put back from a backup lost records in silence

**Found by** the outside test of the operator's tools.

**How it showed.** A database lost its manifest and that one's backup before its next flush. With both put back from a `treering backup`, queries gave 100 of 300 records, and `fsck` passed.

**Cause.** A backup strips an open database's manifest of its logs, but kept its version and token. That is just what an owner writes when it has flushed everything.

**Fix.** Such a copy has version 1 and no token. A map that knows of any owner refuses it by name, and `accept-loss` then keeps its files and prints what goes. If the map knows of none, the search for lost claims lists the logs again,
and the copy's replay points, which it now keeps, give every record.

**Test.** `sim::backup_runs::a_manifest_from_a_backup_hides_no_record_of_the_live_logs` has both cases.

**Cost.** None. The manifests in a backup that 0.5.0 wrote keep the fault until the next run replaces them: nothing tells them from those of a database that was closed.

Lowering only the version was the first plan. With its token left, the copy would refuse the claim that lists the log again, and with its replay points at the end it would skip that log.
