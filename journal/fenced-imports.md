# An import fences its times

**Problem.** An import tried to store each line and delta just as its sender would, so that a sender who came later would find it. The source does not keep enough for that.
Four rows of known issues and eleven expected failures came of it: [lines](bugs/line-sent-after-import-doubles.md) of whole seconds, of OTLP or with their own level doubled, and so did
[deltas](bugs/import-of-deltas-is-not-exact.md) whose own millisecond was guessed wrongly, as 10.6% of those in a burst of 10 ms were.

| Option | Verdict |
| --- | --- |
| Store how each record was sent | Changes the format, and helps neither old data nor a Loki as the source. |
| Let an imported line match any later twin | Drops, in silence, the twins that the source never had. |
| **Refuse senders at the imported times** | Chosen. The target then holds still, so comparing the two is exact, and a refusal is explicit. |

**Cost.** A sender that is behind `--end` is refused, even for records that the source lacks, and the import must be run again. An import of lines or deltas needs the right to delete, takes a few seconds
for the change of policy, and waits up to two minutes if it ends at the present.

## The fence

The policy holds, for each tenant, the closed times and the runs that may write there. Times that touch are joined, and only 64 runs are kept, so 10,000 repeated and resumed imports leave one period.

| Question | Choice, and why |
| --- | --- |
| When is it set? | At the first line or delta to copy. A wrong address or tenant, or an import from Prometheus, closes nothing. |
| An `--end` of now | The node refuses any time that is under two minutes old, and the import waits. Copying those minutes with no fence would double just the records that are most likely to be late. Ending earlier in silence would leave them out. |
| Which right? | `delete`, beside `read` and `write`. A fence has records refused for good, as a deletion does, and `read` with `write` is what an editor of rules has. |
| Spans | Not fenced. A span is sent at its end, so a live one can have any start. |
| Can it be lifted? | No. Deltas are placed where no sender would look, so a resend would double them. |
| A killed import | Its last request may land after its successor has read the target. So a run has an id, and a later run of the same times voids it. |

### When do all owners obey it?

A change of policy returns after a pause, which proves nothing: a slot may take longer to store. Three ways were weighed.

| Way | Verdict |
| --- | --- |
| Wait until the map calls it purged, as for a deletion | Takes minutes, and wakes every dormant database of those times. |
| Give those databases new tokens | Needs no new code at all, but reopens live databases, so one tenant's import would stall everyone's writes. |
| **Ask each owner** | Chosen. It waits for the map, for the parts that it has let in, and for a slot. |

My first version of that was wrong. A standby logs its first parts before it has read the map, so a dismissed one could take over on a map from before the fence and store a line, which the next owner would replay.
The owner therefore also writes the generation into the manifest, which any successor must claim. `crates/model/src/imports.rs` fails without any one of the four steps.

## Deltas

The import compares the ids in the two clusters' claims, and then chooses labels and milliseconds itself. `likely_origins`, the copies of rival claims and the 48 attempts are gone, as is the node's decoder for imports.

Deltas that relabelling merges in one millisecond are added up, since a second has room for only 1,024 samples. A sum must say what is in it, or a second import could not tell which deltas are new.

| A sum's claim | Verdict |
| --- | --- |
| A hash of its ids | Fails once the source has gained one delta, which is just when an import is run again. |
| A hidden series for each member | Not atomic, and as many series as the relabelling was meant to save. |
| **A list of ids in one sample** | Chosen. It is stored as the bounds of an empty native histogram, so no format changes. |

Moving deltas further back than a second would also have made room, but changes the answers of short windows.

**Deltas that each side has and the other lacks.** One delta with other nanoseconds in each cluster leaves the same bytes as two deltas, so no code can decide. Refusing every series in which both sides have
such deltas was weighed, but that is every series whose sender was switched over. The import names only those that are equal and can have been sent with one millisecond, and `--distinct-deltas` copies them.
That is off by default, because a wrong total is worse than a named gap. Senders that were split between the clusters, and merged by relabelling, used to need no flag.

## Checks

| Check | Result |
| --- | --- |
| `random_imports`: two clusters with three choices of rules each, senders before, during and after, and imports that overlap and are killed | With the release before, all nine seeds had a wrong total in silence. None of 81 has now. |
| `sim::imports`, 60 seeds of faults and slow slots | Without asking the owners, the fenced times changed in seed 17. |
| A frozen standby that takes over after the fence | Without the manifest's note, its line is stored. |
| By hand: a bucket that the release before had imported into, with copied claims and 78 of 1,100 merged deltas refused | Every total was exact after each of two more imports from a source of that release and one from an upgraded one. |

**What they found.**

- The random check doubled deltas where each cluster dropped another label, since I had required one series' labels to include the other's. They need only not contradict each other.
  `--distinct-deltas` also no longer copies a delta whose very id the target has under other labels.
- The earlier release's import had filled the whole second before its 1,100 deltas, so those that it had left had no room. A sum may now also move ahead.
- My test of the standby first passed without the note, twice. Its idle owner never met the seal, so nothing replayed the standby's log.

### Ids of 53 bits

An id had 32 bits. If each cluster had a thousand equal deltas of one merged series and moment that the other lacked, two shared an id about once in 4,000 such moments, and counted as one.
It was no fault of imports alone. A search of 200,000 pods found three pairs whose deltas shared an id, and under `labeldrop` one cluster took the second of each for a resend.

| Option | Verdict |
| --- | --- |
| Another hash from the upgrade on | Two clusters are upgraded at different times, so one delta would have two ids that cannot be compared. |
| All 64 bits of the float | Some patterns are NaN or the stale marker, and a claim would no longer be an integer. |
| **Keep the 32 bits, and add 21 above them** | Chosen. A float holds it exactly. The added bits are never zero, so a short id is known as one, and matches by what it has. |

By calculation, the same case now comes once in 9 billion such moments. A claim has 21 more random bits, so about 6.6 bytes for 4, which was not measured. A sum lists each id as two bounds, and so has at most 2,048.
Deltas from before the upgrade keep their short ids, since a resend must find its claim. For those the two histories have the same bytes, as [the manual](../docs/migrating.md#otlp-deltas) says.
`merged_deltas_whose_ids_share_32_bits_all_count` has the three pairs, and read 1 for 2 before.

**Limits.** No real Loki was asked. The time that an import takes was not measured: a metric with deltas now takes two writes in a row, and four more reads.
