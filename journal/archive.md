# Old epochs leave the stored map, and stay in memory

**Problem.** An autoscaler makes two epochs a day, so 13 months leave 96,000 databases. All were in the map, and a query with no metric name read every manifest.
[The manual](../docs/internals/protocol.md#the-archive) has the result.

## Options

| Design | For | Against |
| --- | --- | --- |
| Merge old epochs | Fewer databases for every query | Data moves, which the third promise forbids |
| Drop them from `Map`, and load them on demand | No memory for them | Routing a late record would wait for I/O, and about 70 uses of the epochs would need a case for "not loaded" |
| An object for each epoch | Simplest | A starting node reads 800. For the 36 that join in an incident that is 29,000 GETs |
| One object for all | One GET | Every node reads all of it again twice a day, and after each late record |
| **Volumes of 32 epochs, and a whole `Map` in memory** | 25 GETs at a start, and one after a change. Hardly any user of `Map` changes | About 8 MB on each node. At 480 writers for 400 days it would be about 80 MB |

Maps share their epochs, which are copied on write. That same write takes the epoch out of the archive and drops its summary. So no code can change a manifest version and forget the summary.
A summary is dropped for the whole epoch, where the rule would allow keeping it for the other databases. That costs reading the epoch's labels again after a late record, and spares a list of versions.

## What it gains

`experiments/many-nodes/epochs.py`: six nodes on two shared cores, a store at 20 to 200 ms, and 800 epochs of 48 and 192 ranges. One service with new pods is written into each, which opens 3,200 databases. The rest are empty.
Each range is of three queries with empty caches, in one run of each version. Every answer was checked.

| | Before | After | By |
| --- | --- | --- | --- |
| The map, with even boundaries | 36 kB | 20 kB | The volumes |
| The map, with boundaries that follow a load (a unit test) | 1,859 kB | 15 kB, and 25 volumes of 75 kB | The volumes |
| An idle coordinator | 156 millicores | 43 | Sharing epochs, and passing archived ones by |
| `status` | No answer in 30 s | 0.5 to 0.6 s | Totals in the volumes |
| One pod with no metric name, 400 days | 25 s, 99,500 GETs | 1.4 to 1.5 s, 5,500 GETs | The filters |
| A service's panel, 400 days | 2.6 to 2.7 s | 1.9 to 2.1 s | 512 manifests at once, where it was 128 |

The panel used 2.6 to 2.9 s of CPU on those two cores, and takes 0.1 s when it is asked again. It gains nothing from the archive: it needs four databases of every epoch, at three GETs each.
Neither does a query with no name whose labels are in every epoch, such as `{job="shop"}`. It opens every database. Only moving data could change that.

The script's even boundaries compress so well that its old map looked harmless. Real ones do not.

## What the model found

The backup map has every database claimed anew, since it cannot know which were woken after it. For 96,000 that is no cure. So archived epochs stay archived in a backup, and a woken one gets no owner until a backup has it outside.
Checking only that the last known backup has it outside is too weak: the epoch may have been archived and woken again since, with the backup in between still on its way. So each archiving has a number. `model/archive.rs` fails in 7 or 8 steps without any of its five rules.

The price is one more write of the map, about a second, for the first late record of an archived epoch.

## Smaller choices

- **Emptiness is in the filter, although the totals have it too.** A map that is put back from a copy, with its backup, does not know of later records. Queries used to find that out from the manifests. Now a filter is deleted soon after its epoch wakes, and a missing filter prunes nothing.
- **Named queries skip the filter.** It would cost them a round trip, to save at most three GETs.
- **The result cache sees an archived epoch as one write,** at its archiving. Otherwise its check would read all the manifests that the filter has spared.
- **A starting node no longer lists `db/`** once there is an archive. That would be 96 pages in turn, or 10 s by arithmetic. It looks for the folders of the epochs after the backup's.
- Lines and spans have no terms yet, so only epochs that have none of them are skipped. `Engine::terms` is where they would go.
