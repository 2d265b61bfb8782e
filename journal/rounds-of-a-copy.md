# A round of a copy counts whole, or not at all

**Problem.** A round changed its target in place, and nothing fenced it from nodes. It [overwrote a live owner's manifest](bugs/follower-overwrites-live-manifests.md), and [no node started](bugs/copy-cut-off-in-a-round-cannot-start.md) on a copy whose round had stopped. A region is lost at a moment of its own choosing, so both happen just when the copy is needed.

| Option | Verdict |
| --- | --- |
| Tell the operator to stop the follower first | A supervisor restarts it, and a stopped process's requests still land. |
| Read each version, confirm that the map is unused, and write against that version | No claim is overwritten. But a paused round goes on replacing the manifests and rules that no node has touched yet, while nodes answer from them. Not built. |
| Have the first node rewrite every object, so that all versions change | An ETag follows the bytes, so each of thousands of dormant manifests would need other bytes. Not built. |
| Write each round under new names, and have the map point to them | Every reader of a manifest would need the map's help. Not built. |
| **Store the round as one object, name it in the map, and let anyone carry it out** | Chosen. |

The swap of the map is the only point of order. Before it, the round has changed nothing that the map names. After it, whoever wants the map, a node or the next round, first writes the round's objects. A slow writer then holds versions that are all gone.
The round's number lies in the map's nonce, so the map's layout is the same, and 0.6.0's nonce is simply a number that names no round.

**Files cannot be fenced.** They are new objects, so a condition on absence always holds. A late one is harmless in itself, but a folder with files and no manifest was taken for a lost manifest or a rolled-back map.
Ignoring such folders everywhere would weaken that check for buckets of releases that left no other trace. So a round marks the folder before its first file. It also reads the map before each file, only so that it stops soon.

**Wrong guesses.**
- The first round was committed like any other. An old test then showed `fsck` calling a half-made first copy damaged. No node starts without a map, so the first round still writes its map last.
- The first node was to delete loose files and then swap the map. But a round may commit in between, and name them. It now deletes them after its swap.
- The guard first demanded that no object at all appears late. A round's backup map can, after the coordinator has replaced it. Only the last one is ever used, and the next renewal deletes the rest.

**Cost,** counted from the code: one GET for each new file, one PUT and one deletion for each new database, and one more GET for each object that changes. A round reads the target's map a few more times. The first node lists the folders of databases once more.

With 96 databases and 192 small files, on a local store that answers in 20 ms, three runs each in turn:

| Run | 0.6.0, release build | Now, dev build |
| --- | --- | --- |
| The first | 2.95 to 2.96 s | 5.00 to 5.04 s |
| A later one, with nothing new | 1.58 to 1.62 s | 1.79 to 1.80 s |

Large files were not tried. Each adds the same one request.
