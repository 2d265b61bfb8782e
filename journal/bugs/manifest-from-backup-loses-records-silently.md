# A manifest that was put back from a backup lost records in silence

**Found by** the outside test of the operator's tools.

**How it showed.** A database lost its manifest and that one's backup before its next flush. With both put back from a `treering backup`, queries gave 100 of 300 records, and `fsck` passed.

**Cause.** A backup strips an open database's manifest of its logs, but kept its version and token. That is just what an owner writes when it has flushed everything.

**Fix.** Such a copy has version 1 and no token. A map that knows of any owner refuses it by name, and `accept-loss` then keeps its files and prints what goes. If the map knows of none, the search for lost claims lists the logs again,
and the copy's replay points, which it now keeps, give every record.

**Test.** `sim::backup_runs::a_manifest_from_a_backup_hides_no_record_of_the_live_logs` has both cases.

**Cost.** None.

Lowering only the version was the first plan. With its token left, the copy would refuse the claim that lists the log again, and with its replay points at the end it would skip that log.

## Backups of 0.5.0

Their manifests look like those of a closed database. One is refused by name once the map knows of a later one. That left a loss if 0.5.0 was killed, and the copy was put back before a newer node had opened the database.

**Fix** (`repair/old_copies.rs`). An owner releases a database in its log before it closes it. During an upgrade, the map now names the last owner until the next has reported.
If a manifest of that owner lists no log, while its log has records and no release, the next owner takes the copy's version from it. It is then refused by name like any other, and the log is kept.

**Tests.** `sim::rolls::so_is_one_that_is_put_back_before_any_later_owner` was an expected failure. It now has a map of 0.5.0 too, and goes on to `accept-loss`. The two after it restore the true manifest, and open one that was really closed.

**Cost.** One more lease in the map for a few seconds after each move in an upgrade. If a closed database's owner dies before the map knows, and the store also loses its release, it needs `accept-loss`, which keeps its files.
`fsck --store` does not see the copy until a node has tried to open it, and a node of 0.5.0 never does.

The first form refused the manifest that `accept-loss` had written, too.

## An owner that had only inherited its records

The outside test of that fix found that such an owner's log shows nothing, so its copy was accepted.

**Fix.** The copy itself shows it in two ways. Closing takes a commit, so a closed manifest never has the version of its claim. And any commit stores the marks of the records that were replayed, so a table with that owner's marks and no change to its files has not been flushed.

**Tests.** In `sim::rolls`, `a_copy_is_refused_too_if_its_owner_had_only_inherited_its_records` and the one after it fail without the fix. Another opens a database that was really closed, and whose log is gone.

That missed an owner whose commits hid the marks: a compaction of the same signal before its first flush, or a deletion by the retention. These options were turned down then.

| Option | Why not |
| --- | --- |
| Ask for a release whether or not the owner logged records | It would shut a closed database whose log has been deleted, in an ordinary upgrade |
| Look for sections in earlier owners' logs | The copy has lost its replay points, and those logs outlive their flush, so this has the same fault |

## One rule

With [one upgrade path](../one-upgrade-path.md), the upgrade lists the databases that were open, and the two signs went. Such a database's manifest is refused if it lists no log, while some log has its records and none has its owner's release.

The fault that was feared above is not there for a database that the old map still gives an owner. Both old releases keep a release in the log until the map has learnt of the closing, and the map then has no such owner.

**A wrong first form** applied the rule to every database that was not dormant. But a current database that is closed becomes vacant, and its last owner may delete its release in the seconds before it exits, while the log of a node that stopped before it remains.
Stopping all nodes in turn could then have needed `accept-loss`. For a database with no owner, only the last owner's own records count, which never outlast its release.

**Tests.** `sim::old_backups`. `a_copy_is_refused_if_its_heir_had_compacted_the_files_of_the_inherited_signal` was the expected failure. Others put the copy back at version 4, after the upgrade, and with the owner off the map.

**Cost.** If the store loses the release of an heir that closed its database as the old cluster died, the manifest needs `accept-loss`, which keeps every record.

**What no rule can tell.** The old map has dropped an heir that logged nothing, and has no writer to give the database to. A copy of that heir's manifest is then the same bytes as that of an heir which closed the database and deleted its log, as above.
The second is an ordinary stop, so it opens.
