# A slot in a lost seal's place was replayed

**Found by** the outside test of [the mark](lost-seal-loses-acknowledged-lines.md). The code before the mark replays it too.

**How it showed.** The store lost a log's seals. Its paused writer woke and stored one more slot, which it did not acknowledge. The successor died before its first flush, and the next owner replayed that slot.
Its values replaced those that the successor had acknowledged. Its new series took the ids of the successor's, whose samples went missing or showed under other series.

**Cause.** Nothing but the seal recorded where a log ended.

**Fix** (`Manifest::seals`). An owner stores each seal's place in the manifest's backup, which it already wrote between sealing and serving. Later commits and claims carry it on, and every reader stops there.
An owner that finds another place in that backup gives up, so two that open at once cannot both serve. The place also vouches for the slots before it, whose loss after a takeover could go unnoticed.

**Tests.** In `sim::lost_seals`, `no_later_owner_replays_the_slot_that_a_fenced_writer_stored` was an expected failure. The two after it have several owners in a row, and lost slots before the seal. The model has the recorded place, but not two owners at once.

**Cost.** A few bytes in a manifest, and no request. The mark could not hold the place without another round trip in each failover, since it is written beside the seal.

## If the backup is lost too

The backup was the only record of the place until the successor's first commit. Now the place travels with what depends on it. Each footer of the successor's log repeats it (`Footer::seals`), until the map has noted a manifest that needs no earlier log.
An opening that finds there a place which its manifest lacks goes by it, and starts its replay over if it has read past that. Followers get the places from the owner's announcements.

| Option | Verdict |
| --- | --- |
| Commit the place to the manifest too, beside the backup | Prototyped, and it passed. But it writes the manifest twice within one failover, and GCS and R2 take one write a second, so every failover there would wait a second longer |
| The same, without waiting for it | It leaves a window of that second |
| Seal first, and put the place in the claim | One more round trip in every failover |
| Infer the place from the slots that no footer vouches for | An acknowledged last slot and a fenced one look alike |
| The successor's footers | Chosen. No request, and a few bytes for each database and slot until its first flush |

A successor that has logged nothing leaves no footer. Nothing then builds on the log's end, so a later owner that replays the fenced slot only adds records that were never acknowledged. The model allows just that.

`no_later_owner_replays_a_fenced_slot_although_the_backup_manifest_is_lost` failed before. Both tests now demand exactly the acknowledged records, and kill the successor before a flush, in the upload of one, and in its commit.
