# Self-promotion: when a standby takes over, and what reads pay for it

**Problem.** [followers.md](followers.md) lets a standby promote itself at any moment, and leaves open when it should. A false alarm seals a healthy log and doubles
one node's load, which could raise the next alarm. And every read now needs a proof from its owner, which must not make reads wait.

Figures are from the simulation at 20 to 200 ms of store latency, as the median and worst of 20 seeds, unless they say otherwise.

## Detection

| An owner is | By its lease, as in 0.4.0 | By its standby | The floor that was drawn beforehand |
| --- | --- | --- | --- |
| Killed | up to 2.7 s | 0.87, 0.98 s | 1.02, 1.24 s |
| Paused | up to 2.7 s | 1.06, 1.25 s | The same |
| Cut off from all but the bucket | up to 3.4 s | 0.98, 1.35 s | The same |
| Healthy, and taken for dead | | 0.82, 1.00 s | |

Each cell is the longest write through another node.

- **The owner holds the standby's call for 100 ms.** A poll would cost the same. But an open call fails when the process dies, which is why a kill beats the floor, and it lets a sealed owner speak at once.
- **Witnesses.** The design had none. But a standby that is cut off from the nodes and not from the bucket would seal a healthy log, and nobody could reach it until its lease ended.
  So up to six members call the owner during the last 150 ms of the silence, which adds no time. Half must miss it, and one that reaches it ends the alarm. Losing or cutting off a standby then costs a write nothing: 476, 486 ms.
- **Overload.** A member agrees only to a silence of three times the longest delay that it has itself seen in a minute. At first only the standby judged so. One paused owner would then have made its standby slow to act for a minute,
  and one lucky standby could misjudge a starved cluster. As a vote, it follows the median member. Five nodes that all pause for longer and longer, up to 2 s, promote nobody.
- **Only a standby that has caught up with all of the log's databases promotes itself.** Otherwise a false alarm would cost a loading. This also limits cascades: after a promotion there is no next one until a new standby has been appointed and has loaded.
- **A failed call is not a death.** I first let any error skip the silence. But a call also fails when its route changes, and that promoted a standby in a starved cluster. Now the witnesses must be refused too.

Two nodes have no witness. If their link is cut, each takes the other's databases.

## Real processes

Single runs of a release build near `6781b6c`, on three cores that other work also used. The load was light: 10 or 20 requests of 500 series a second, each of which needs every owner. So the figures leave out the replay of large slots.
No request failed, and no log shows a false alarm. The figures for 0.4.0 are from an earlier run of the same scripts, in which every node owned.

| Fault | Longest write, 0.4.0 | Now | Longest query, now |
| --- | --- | --- | --- |
| An owner of 12 nodes is killed | 2.2 s | 0.66 s | 0.56 s |
| It is paused | 2.2 s | 0.91 s | 1.09 s |
| The coordinator, which owns, is killed | | 0.70 s | 0.99 s |
| One of 24 is killed every 20 s, four times | p99 2.3 s | p99 0.71 s, longest 0.95 s | 1.34 s |
| 8 of 24 are paused with the coordinator, as one zone of three | 5.5 s for 4 of 12 | 1.00 s | 1.09 s |
| The same with no `--zone` | | 4.02 s | 4.42 s |

In the last row the owners' standbys were lost too. The election dropped only the coordinator, since the others had been asked for less than a lease, and the next map could come only a second later.
A candidate now dates the silence of members that answer no ballot from the coordinator's. In the simulation that case then takes 2.77, 3.00 s. It has not been run again on real processes.

## What reads pay

The model's rules were safe and, taken literally, too slow. A test that reads every 10 ms through a shutdown allows 100 ms, and got 451.

| Rule as first modelled | What happened | Now |
| --- | --- | --- |
| After a dismissal the owner stores a slot | Every shutdown, move and change of standby dismisses one, so reads waited for a tick and a PUT | If the owner saw that standby on its last map, there can be no other, and its word that it has stopped will do. A slot is for a standby that is dead, and leaves before its tick |
| The owner's map is no older than the querier's | A node can read a new map up to 200 ms before the coordinator hears that it is stored and passes it on. Any change to any database then stalled that node's reads | The reader sends that database's holding. The owner asks a standby that it has not heard of for its word |
| Only a node that follows gives the word | The same wait, at a standby that has not seen its appointment | Its generation shows that it cannot have served |
| With no word, a slot | With a dead standby and a store that takes no writes, a healthy owner answered nothing | After 500 ms, a manifest that is still its own |

I first had a standby *resign* as it shut down, so that the map need record no dismissal. That left moves and changes of standby, and the worst read at 259 to 315 ms. The dismissed standby's word covers all three, so resignation was deleted.
All four changes are in the model, which still fails without any one rule. In `crates/sim/src/promotion.rs` the product fails without `Proof`, `Generation`, `OnlyFollowerVouches`, `Fence` or `StillNamed`.
Those need scripted scenarios with an idle owner, since a busy one meets the seal within a tick.

## Rules in detail, at `025adb94`

| From the owner's stop | What happens |
| --- | --- |
| Before it | The standby always has a call open to the owner, which answers after 100 ms. No answer waits for the store. |
| 50 to 150 ms | The answer is late. The standby asks up to six other members, as witnesses, to call the owner. |
| 200 to 300 ms | No witness has reached the owner, and half of them have said so. The standby tells every member, through relays if there are over 64, to send it the databases' writes and reads, including those under way. If the owner's port refuses connections, this takes a few milliseconds. |
| One round trip to the store | It claims the manifests, seals the log and reads its last slots. |
| A second | It logs the writes that have waited, writes the backups and reads the map. Then it acknowledges. |
| Meanwhile | It unpacks the unflushed lines and spans. Only their queries wait for that. On a busy node they take several seconds, and some may get a 503. |
| Within a few seconds | The map records the new owner, and appoints a new standby. |

A seal stops every database of that log. An owner that meets one tells all its standbys, and they take over too.
So a false alarm costs one failover, and never a record.

| Case | Result |
| --- | --- |
| The standby is lost, or cut off from the owner or from all | No write waits, and nobody is promoted. That owner's queries wait for one PUT for each read, until the map has replaced the standby. |
| The store is slow for all, or one PUT is late | Nobody is promoted. |
| Most nodes are short of cores | A witness agrees only to a silence of three times the longest delay that it has seen in the last minute. |
| The standby is lost with its owner, or is still loading when the owner falls silent | The owner's lease ends after 1.6 s, and the map names a new owner, which opens the database from the bucket. Writes wait 3 s or more, so give nodes a `--zone`. |
| Two nodes lose their link | There is no witness, so each takes the other's databases. |

| Who | Rule |
| --- | --- |
| The querier | It has the bucket confirm its map. It tells the owner which standbys that map has. |
| The owner | After a read has arrived, it needs its standby's word that it is still only following. After 50 ms without it, a slot that is sent then will do, since a promoted standby has sealed the log. After 500 ms, so will a manifest that no standby has claimed. Reads that wait share these requests. |
| | When it learns that a standby was dismissed, it answers again only once that standby has said that it stopped without serving, or a slot has been stored since. The map keeps the last dismissed token for that. |
| The standby | It serves only if the map still names it when it has claimed the manifest and sealed the log. |
| The coordinator | A database becomes dormant only when it has no standby, and its owner has done that. |

## Smaller findings

- A standby's lease is never reported as used, so once dismissed it looked like a claim that a damaged manifest might have lost. The next promotion would have searched that member's logs first, for three more round trips. The map now forgets a standby that its owner has fenced.
- Telling gateways of a planned handoff at once made writes slower, 577 ms against under 500. The news passed the old owner's last acknowledgments, and those parts were sent again.
- A dismissed standby took the flag of a handoff to its replacement for its own, and began to take over by force. No answer was wrong, since the rules allow for that.
