# Both holders answer

**Problem.** In an incident at full size, 58% of the late queries waited at an owner whose machine was robbed of its CPU, after a failover, or at the taker of a move.
A task left its owner only after 200 ms, and only for a standby with no query at all. That was granted in 7% of 466,000 tries. So a slow owner kept its line, and its successor began with no kept results.

## The rules

- A share whose worker has given no credit waits in the owner's line, and is offered at once to the other holders. One takes it if it has room and no line.
- Followers get one task in 16 at all times, chosen by the task's hash, unless they have a line. An equal task goes to the same node, so it is not computed twice.
- A follower that is behind its owner declines, and so does one that runs out of memory for the task.

No line's length is estimated. A holder that has stopped loses its credit 200 ms after the first task that it does not answer, and what it already has runs a second time after 400 ms, as before.

## One position for a whole task

A follower used to call its owner for each survey and again for each read, and for each call the owner asked the same standby for its word.

Now a task waits for one position before it begins, and holds no core meanwhile. The position brings the database's changes, so surveys need no call. A standby's call carries its word, so the owner asks nobody.
Kept results stay true because the table has reached the position before its changes are shown, and because anything that does not rest on the position outdates it: a task that asks the owner, a survey that the owner answers, or a later map.

| Guard | Fails without |
| --- | --- |
| `model::followers`, with the asker's word as a proof, and a cast in which the next standby reads after a dismissal | `OnlyStandbysWord` |
| `sim::standby_reads`: two tasks share a scan and keep stamped answers through random faults | `PositionAfterTask`. Also, tried by hand, the outdating after an owner's survey |
| `sim::standby_reads`: a replica asks an owner that has been replaced | `OnlyStandbysWord` |
| `query/tests/kept`, with two holders that swap, and surveys from the last position | A new position for each task, tried by hand |

## Measured

All runs are `scripts/fleet/scene.py`: seven nodes of one core, development builds, a minute of data, and an exact audit. None gave a wrong answer.
Single runs differ by a factor of three near the cluster's limit, and these are all near it.

**Faults** (`--schedule faults --queries 3`): a slow machine, a pause and a kill. These binaries differ from 5a869546 in this change alone, and a task waited in both lines. Late queries in percent:

| | Seed | Slow | Pause | Kill | All | p99 of all |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1 | 3.3 | 3.2 | 16.2 | 6.8 | 3.4 s |
| Before | 2 | 3.0 | 17.7 | 32.8 | 16.0 | 7.6 s |
| No task at followers unless the owner is full | 1 | under 1 | 3.0 | 15.9 | 5.5 | 4.0 s |
| One in 8 | 1 | under 1 | 1.8 | 5.1 | 2.1 | 1.5 s |
| One in 8 | 2 | under 1 | 1.8 | 4.5 | 1.9 | 1.4 s |
| One in 4 | 2 | under 1 | 2.4 | under 1 | 1.1 | 1.0 s |
| One in 2 | 1 | under 1 | 7.9 | under 1 | 2.6 | 1.9 s |

So moving at once cures the slow machine, and only a warm standby cures the kill. The pause's figure includes the queries that clients sent to the paused node itself.

**Which share.** `experiments/both-holders/shares_side_by_side.py` played three scenes at once on a quiet machine of 32 cores, which made each about a fifth slower. A task moved only to a holder with no line.
Each cell has seeds 1, 2 and 3. The surge is `--schedule surge --queries 1.5`, and the steady figures are from its first 20 s.

| Tasks at followers | Late in the faults, % | Steady cores | Late in the surge, % | Most memory in the surge, GiB |
| --- | --- | --- | --- | --- |
| None, even if the owner is full | | 3.9, 3.7, 3.5 | 60, 51, 47 | 6.8, 6.5, 6.6 |
| Only if the owner is full | | 3.6, 3.6, 3.6 | 65, 66, 65 | 7.2, 7.2, 7.3 |
| **One in 16** | **5.7, 4.4, 3.8** | 3.9, 3.8, 3.6 | 77, 59, 58 | 7.6, 7.1, 7.3 |
| One in 8 | 11.4, 9.5, 6.3 | 3.8, 3.7, 3.7 | 61, 62, 58 | 7.3, 6.9, 7.4 |
| One in 4 | 18.5, 6.4, 6.5 | 4.1, 3.9, 3.7 | 79, 64, 66 | 7.5, 7.1, 7.4 |
| One in 2 | | 4.1, 4.0, 3.9 | 64, 66, 57 | 7.3, 7.2, 7.2 |

An even split adds about 8% to the steady CPU of the whole cluster, and one in 16 no more than the noise. A steady load took 1% more memory with one in 4 or 8, and no more GETs, since standbys already unpack lines and copy recent files.
A kept result is renewed by what has been written since its last use, so a few tasks keep the popular questions warm, and those are the dear ones. Hits of kept results were not counted apart.

**Who may take a task.** `experiments/both-holders/rules.patch` has the rivals, on f54cc88d. One run each of `--schedule surge --queries 1.2`, with one task in 4 at followers:

| Rule | Late in the surge | Failed | Tasks a second |
| --- | --- | --- | --- |
| It waits in both lines, and takes the first grant | 56% | 511 | 1,226 |
| A follower takes it if it gives credit for its shape | 45% | 178 | 1,680 |
| A follower takes it if it also has no line | 1.2% | 0 | 2,306 |
| Owners alone | 2.1% | 0 | 2,334 |

## Wrong guesses

- Waiting in both lines looked like the exact form of "the shorter line". But when all nodes are full, half of the tasks then run where they cost more, and every waiter costs two calls. [An earlier attempt](offering-tasks.md#moving-tasks-too-eagerly) had ended the same way, and I had expected warm followers to prevent it.
- I expected a larger share at followers to make failovers gentler. Past one in 16 it only used the CPU that the heir then lacked.
- A storm's query got 422 for memory once tasks could move at once. A share that moved to the querier's own node shared the limit of its other share, and a follower that falls behind has records copied. I did not find out which it was. Such a share now has a limit of its own, and goes back to its owner if it passes that.

## Still open

- **Where every node is full, owners alone still do better,** as the surge's column shows. A line comes and goes, and each task that moves in between costs more.
  Letting a follower take tasks only while it has a core with no query is the next thing to try. Two pairs of runs of that were spoilt by other programs on their cores.
- A follower needs its owner for one position, so an owner that is wholly stopped holds up its standby's tasks until the promotion.
- A third node that takes a range is warmed only while it is a follower. Tasks on old files now have one other node to go to, where they had any.
