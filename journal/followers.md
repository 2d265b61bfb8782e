# Followers: the protocol

**Problem.** Only its owner has a database's recent state. In the full incident one kill made 90% of all writes late for 24 s, and 17% of queries failed
while 82 of 192 cores idled. The gate leaves all of an incident's faults about 4 s of late writes, and no write may wait over 1.5 s.

This entry is the design, as modelled in `crates/model/src/followers` before any product code. [fewer-logs.md](fewer-logs.md) decides who has a log.
[self-promotion.md](self-promotion.md) has what building it changed: four rules became cheaper for reads.
[following-a-log.md](following-a-log.md) has the follower itself, and [offering-tasks.md](offering-tasks.md) how queries find it.

## How a failover begins

`experiments/followers/timing.py` draws the store's latency for each round trip, for a log with four databases at the incident's peak. It has no CPU
time and no replay, so every row is a floor. The cells are the longest write in a fault, as the p50 and p99 of 20,000 faults, and then the mean time for which writes are late, in ms.

| Failover | After a silence of | Store at 20 to 200 ms | Like S3 |
| --- | --- | --- | --- |
| The lease ends, the map is written, and a warm standby opens | 1,600 | 2,543, 3,516; 2,143 | 2,397, 3,366; 2,004 |
| The standby has the map written, and then opens | 250 | 1,193, 2,161; 793 | 1,048, 2,017; 657 |
| It has the map written while it opens | 250 | 1,048, 1,663; 580 | 937, 1,635; 487 |
| It promotes itself | 400 | 1,167, 1,395; 666 | 1,049, 1,275; 550 |
| **It promotes itself** | **250** | **1,018, 1,244; 517** | **900, 1,122; 400** |
| It promotes itself | 150 | 917, 1,146; 417 | 800, 1,019; 300 |
| The same, with its claim made in advance | 250 | 904, 1,179; 403 | 854, 1,069; 355 |

- **The map beside the opening** is the tempting one. Reads already confirm the map, so it needs none of the rules about the standby's word or dismissals.
  It loses on the second that GCS and R2 demand between writes of one object, which a third of faults meet. It also needs a coordinator, so losing that node adds an election, and
  standbys that wrote the map themselves would queue behind each other when a zone is lost. It is the fallback if the rules below prove too costly.
- **A claim in advance** lists the standby's log in the manifest, and saves about 100 ms. But a third party would then have to seal the standby's log too, and an owner could drop a log that holds acknowledged records. It was not modelled.
- **Chosen: self-promotion by the usual takeover,** after about 250 ms. Three faults then cost 1.6 s of the 4. Under 1 s needs a silence of 150 ms or a shorter tick, since up to 475 ms have passed before the owner dies.

## The rules

The map gives a database an owner, at most one *standby* with a higher token, and the token of the last *dismissed* standby. A *replica* follows with no token.
A planned handoff is a promotion in which the owner's release takes the place of the seal. The model has no clocks, and lets a standby promote itself at any moment.
So a false alarm costs only time, and how failures are detected is free to change.

Without any one rule, the checker finds a read that lacks a record which was acknowledged or shown before it began. The last column is the length of the shortest such run.

| Rule | Name in the model | Steps |
| --- | --- | --- |
| **The querier** | | |
| It has the bucket confirm its map, as today | `Confirmation` | 15 |
| The owner answers on a map that is no older | `Generation` | 15 |
| **The owner, before it answers a read or gives its position** | | |
| It has a *proof* from after the read arrived: its standby's word that it has not served, or else a stored slot. With no standby on its map it needs neither | `Proof` | 16 |
| That slot was sent after the read arrived | `SlotSentAfter` | 20 |
| The log has not released the database | `StopAtRelease` | 27 |
| Only a node that still follows under that token gives the word. "I know of no promotion" is not the word | `OnlyFollowerVouches` | 17 |
| After it learns of a dismissal, it stores one slot first | `Fence` | 17 |
| The map keeps the dismissal, since the owner may never have seen that standby | `DismissalKept` | 17 |
| **The standby** | | |
| It serves only if the map still names it | `StillNamed` | 16 |
| It reads that map after its claim, and after it has read the log to its seal | `LookAfterSeal` | 17 |
| It answers nothing from the start of its promotion until it serves | `SilentWhilePromoting` | 11 |
| **The coordinator** | | |
| A database becomes dormant only with no standby, and if its owner knew of the last dismissal before its last commit | `RestAlone` | 15 |
| **Any follower** | | |
| It answers a read once it has reached the position that the owner gave for that read | `ReachPosition` | 11 |
| It applies only slots that an owner has announced, even if the bucket has more | `ApplyAnnounced` | 10 |
| It passes over trimmed slots only by taking a manifest that covers them | `NoSkip` | 13 |
| At a log's end it reads the manifest again | `ManifestAfterEnd` | 26 |

With all of them, both properties hold in every state of six casts: a promotion (28,000 states), a handoff (74,000), two standbys with dismissals (2.1M),
dormancy (48,000), a replica while logs are trimmed (5.6M), and a replica through two promotions (7.4M). That last one also held with a record in the second log (41M states), which takes too long for CI.

## What the first sketch missed

The sketch was: the owner hears "not promoted" from its standby, or else reads its manifest's token.

- **A dismissed standby.** One that was paused, and replaced on the map, wakes and promotes itself. The owner asks the new standby, which truthfully says no. The cure is a pair of
  write-then-read steps, of which one must see the other: the standby seals and then reads the map, and the owner reads the map and then stores a slot. The standby's GET runs beside its write of the
  backup manifest, so it adds no round trip. Dormancy is the same race with no owner left to fence.
- **The manifest is the dearer fallback.** It is a GET for each database and round of reads, just when a node has failed. A busy log stores a slot each tick anyway, and one slot proves all of its databases.
  Reads then wait up to a tick and a PUT, 475 ms, until the standby is dismissed. An idle log must send an empty slot for a waiting read.
- **A follower that is fed from the bucket can be ahead of its owner,** whose reply to a PUT is late. One query would show a record and the next would not.
- **A seal does not always end a log.** I expected the last rule to be needed with two tokens, and the checker found no failure. It takes three: a late standby's seal lands in a log that has just been deleted, and a replica with an older manifest takes it for the end.

## What the model leaves to the code

- Anything else that gives the owner a new token, such as a jump of the floor, must dismiss the standby, whose token would be the lower.
- An answer to a part that needs no slot should wait for the next one. That is a proof, and costs a retry no more than a first attempt.
- Signs of life should be replies to the standby's own calls. A dismissed standby then hears that it is one, and does not seal a healthy log.
- A seal stops every database of the log, so each needs a standby, and a sealed owner should tell them at once.
- Records are sets here. A table of samples also needs its series, so a follower must freeze its table at the slot where the owner did, and take the owner's files for it.
- The backup manifest is written with each flush in one step, and nothing is damaged. The model of shared logs has both.
