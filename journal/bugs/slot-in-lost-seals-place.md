# A slot in a lost seal's place was replayed

**Found by** the outside test of [the mark](lost-seal-loses-acknowledged-lines.md). The code before the mark replays it too.

**How it showed.** The store lost a log's seals. Its paused writer woke and stored one more slot, which it did not acknowledge. The successor died before its first flush, and the next owner replayed that slot.
Its values replaced those that the successor had acknowledged. Its new series took the ids of the successor's, whose samples went missing or showed under other series.

**Cause.** Nothing but the seal recorded where a log ended.

**Fix** (`Manifest::seals`). An owner stores each seal's place in the manifest's backup, which it already wrote between sealing and serving. Later commits and claims carry it on, and every reader stops there.
An owner that finds another place in that backup gives up, so two that open at once cannot both serve. The place also vouches for the slots before it, whose loss after a takeover could go unnoticed.

**Tests.** In `sim::lost_seals`, `and_no_later_owner_replays_the_slot_that_it_stored` was an expected failure. The two after it have several owners in a row, and lost slots before the seal. The model has the recorded place, but not two owners at once.

**Cost.** A few bytes in a manifest, and no request. The mark could not hold the place without another round trip in each failover, since it is written beside the seal.

## What is left

No place is on record if the successor runs 0.5.0, or if the store also loses the manifest's backup before that successor's first commit. `known_issue_nor_if_the_backup_manifest_is_lost_too` is expected to fail.

A gap's salvage then still accepts a series that the replay refused as out of sequence. Refusing it was not built. The slot that it would blame is the successor's sound one, so `accept-loss` would give up acknowledged samples, and replaced values would still go unnoticed.
