# An outside check of standbys, followers, summaries and deletion

**Problem.** Standbys now serve before the map names them, followers answer reads, summaries stand in for records, and records can be deleted.
The [earlier evidence](outside-check.md) covers none of that. This check was written from the manual, by a model that wrote none of the product's code.

## The promises

| Promise | Checked by |
| --- | --- |
| An acknowledged record survives, and shows once on every node from then on, followers included | Faults |
| A record that was not acknowledged shows at most once, and stays once it has been read. Nothing else shows | Faults |
| A query is complete or fails. A passing failure is a 503. No node exits, and `fsck` is clean | Faults |
| From a deletion's reply on, its records never show, and are refused. No others go | Faults, the model, twins |
| A cache, a summary or a codec changes no answer | The model |
| A tenant's retention hides records, and a longer one brings none back | The model |
| A restored backup has what was flushed, with the deletions | The model |
| A query across tenants is the union of theirs | The model, twins |
| A tenant within its series limit is refused nothing | Scripts |

Not checked here: the 1.5 s of a failover, since the machine was overloaded; wrong wall clocks; links that are cut between nodes; rules; live tails.

## Method

**Faults.** Five writers in three zones and one querier are real processes with one core each. Eighteen senders write all three signals, some three hours late. They time out,
give up, resend and cut batches anew. Each acknowledgment is followed by a listing or a count on any node, and each node has a reader of its own. Heavy queries push reads to
followers. About every 10 s some records are deleted, asked for on every node, and sent again. Every request and reply is kept with its times, and judged afterwards.
At the end all is audited, all nodes are killed, and all is audited again.

| Faults of | |
| --- | --- |
| An owner | It is killed, stopped, cut off from the store, or killed with PUTs that land late. It is paused, with or without its clock, and wakes with up to 36 queries in its sockets, about the newest acknowledged records. The map may be unwritable meanwhile |
| Its standby | It is killed with the owner, 0.02 to 1.5 s after it, or while the owner is paused. It is paused, or its GETs are slow, and then the owner dies. The two are paused in turn |
| Others | A zone is lost. The store is slow, or fails and loses replies. The cluster scales. Each restart has an old or an empty disk |

**The model.** Dense lines, spans and awkward floats lie on both sides of a cutover, and come late and again. Random counts, sizes, sums, searches for ids, histograms and look-ups must equal a
calculation in Python, before and after compactions, deletions, a change of retention and a restore. Floats are compared bit for bit.

**Twins.** One tenant gets records and deletes some, and another gets only the rest. Every read API must answer both alike.

## Results

On five development builds, from `4ed94c85` to `3e730203`. Two fault runs began on a release, `d01889f` or `df938de`, which was killed under load.

| Check | Runs | Size | Broken |
| --- | --- | --- | --- |
| Faults | 12 | 1,142,879 records, 164 faults, 140 deletions, at least 939 promotions and 138,102 reads from followers, 94,857 answers | Nothing |
| The model | 3 | 1,951 answers. A fourth run, with many streams, never ended, for the last find below | Nothing |
| Hourly summaries of samples | | 440 graphs | Nothing |
| Twins | 2 | 2,904 pairs of answers | Nothing |
| Backups | 7 | Five were restored after a kill | No restore, but see the finds |

Nine doctored copies of a history were each caught for the right reason. The checker raised two false alarms of its own: it missed a refusal in OTLP's protobuf, and
took the documented notice of a repeated line for an undue refusal.

Faults were also planted. The checks caught a rolled-back bucket, and binaries without the owner's proof, without the follower's wait, and with the totals of lines or spans dropped.
**They missed two:** emptied sets of ids, and totals of lines that ignore resends. So these runs say nothing of those two. [A later check](outside-check-archive.md) planted both again.

## Finds

| Find | Measured | Before, on `a5ff6f4` |
| --- | --- | --- |
| A tenant within its series limit is refused, if most are of one metric | 600 of 9,600, under a limit of 10,000 | None refused |
| After a failover, the cluster-wide limit refuses new series for some seconds, with 400 | 65 refused, at 5,700 of 6,000 | No such limit |
| Late senders of an old database that cannot open hold all of their tenant's credit | 6 of 9 live writes failed | 0 of 92 |
| A kill, a handoff and a cutover let a tenant pass its cluster-wide limit | 7,162 series of 6,000 | No such limit |
| A killed backup can leave its target with no spare map | `fsck` fails. The restore is exact | Not tried |
| A deletion with a filter stalls log queries | 16.1 s of CPU for 3,000 lines, and 1.1 s without the deletion | Not tried |

All six have since been fixed: the last three in [tenant-limits.md](tenant-limits.md), [backup.md](backup.md) and [erasure.md](erasure.md).

**What found them.** None came from the random faults. The first and third came from reading the tests that had been loosened or deleted, and trying on real processes what each had guarded.
