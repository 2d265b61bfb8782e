# Records were lost in a takeover from two older manifests

**Found by** the simulation of random damage, with seed 104, and then shown on three real nodes: 63 of 276 acknowledged lines were missing, with status 200 and a clean `fsck`.

**Cause,** from a trace of the store:

1. The map noted backup version 928, so the owner freed the slots below 270.
2. The manifest and its backup went back to 924, which needs the slots from 252.
3. The standby's map was half a second old, and allowed 924. Its claim checked that the token had not gone back, but not the version.
4. The scan jumped from slot 252 to the first that the log still needed. An idle database makes that jump all the time, so it was silent.
5. The fresh map that the standby read before serving was checked only for the lease. The claim's own high version then hid the rollback for good.

The slot that the seed also lost had no part in it.

## Fix

A version number says "later than", and the protocol needed "has all that this had". The two differ only across a claim, which raises the version and adds nothing.

- A claim records the versions that it jumps over (`Manifest::skipped`), and every comparison with the map's version is `descends_from`.
- The map's version moves only to a descendant (`BackedUp::follows`), and slots and logs are freed only for a version under the token that the map has (`Map::has_noted`).
- A scan says that it has skipped. An opening then logs nothing until a later map accepts its manifest, and a follower or a query without the owner shows nothing.
- A backup that the manifest does not descend from stands in for it, and no claimant overwrites it. So one manifest that goes back still costs nothing.

The model `older_manifests` loses the record if any one of five safeguards is removed.

| Option | Verdict |
| --- | --- |
| Give up a claim if the version has gone back | Kept, since it leaves the objects untouched. It is not enough: a standby that lags may hold the older version itself |
| Compare with a fresh map before serving, and in the coordinator's look at a backup | The first prototype, which passed 40 of 40 seeds. The model then showed two more routes. The old owner's late report can meet a map that has the successor's version, and it then frees slots that the successor's manifest needs. And a claim can be noted just after the version that it skipped |
| Check before serving, and log meanwhile as usual | The refused owner's slots have series ids from a table that lacks slots. Once the true manifest is back, they are listed again as a lost claim. So an opening that has skipped waits first |
| Have each footer say, for each database, where its freed records end | It needs no map, but costs about 20 bytes a database in every slot, and says nothing of a log that is deleted whole |
| Have the map hold replay positions in place of versions | A claim does not move those, so no record of jumps is needed. It would be a second mechanism beside the versions of dormant databases, in the map and its archive |
| Record the skipped slots as a gap | The owner would then flush and delete the newer manifest's files as litter, so restoring that would no longer help |

**A wrong assumption.** The fix takes the map's version to be one that was really written. But when a lease ended unreported, the coordinator noted that lease's first version if the backup was at least that high, even if the lease had never claimed.
A later claim had rightly skipped that version, so a sound database was refused. Seeds 0 to 99 of the random faults passed, and seed 115 showed it. The coordinator now notes the backup's own version, and `the_map_notes_no_version_for_a_lease_that_never_claimed` failed before.

**Cost.** About 12 bytes in a manifest until the first flush after a takeover. An opening that has skipped, as an idle database's may, takes one more round trip before it logs.
A refused claim may have replaced the older manifests, so the copy to restore is the last from before the damage.

**Tests.** `sim::older_manifests` rolls both manifests back just after a write of the map, and kills the owner. It failed at its first seed with "lacks the acknowledged". In that test the standby usually sees that the manifest has gone back. So three more hold it at the older version, where its claim succeeds: the map then refuses it in all 8 seeds, and without that read all 8 lose records.
On real nodes, the query now fails and names the manifest. No test makes a follower or a query without the owner meet the rollback.

The simulation of random damage now restores a manifest that is refused, even if a claim has replaced it. Its 500 seeds pass, in 670 s of CPU, and CI runs them where it ran 20.
