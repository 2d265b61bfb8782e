# A damaged bucket fails by name, where it used to guess

**Problem.** Two rules for a damaged bucket were guesses, and each could lose an acknowledged record with no error. Both had expected failures in the tests.

- A log that had lost its end was taken to be whole once it had gained no slot for a minute. A copy that paused for longer left answers short
  ([the bug](bugs/gap-closes-during-restore.md)).
- A sample that only a lost slot or file could contradict was taken to be new. Once the object was back it hid that sample
  ([the bug](bugs/conflict-with-lost-file-acknowledged.md)).

Both files say that no fix is possible, since two histories leave the same bucket. That proves only that the system cannot choose between them.
It can refuse to choose. Each guess had also grown its own patches: an hour of watching for the first, and for the second a copy of each gap's readable samples in memory,
which then needed a semaphore, a way to drop it, and a rule for how many gaps may load.

## Samples

| Option | Verdict |
| --- | --- |
| Compare with what can be read, and store the rest | 0.4.0. It left four cases in which a second value was acknowledged |
| Defer a sample only if its series has a later one | Tried before, and undone. The lost slot may hold the series' newest sample, so it is no proof |
| Store each series' newest time twice | It would spare a lagging sender, at a cost to every flush of a sound bucket |
| **Defer every sample within the lost object's times, unless it can be judged without that object** | Built. The times that cannot be read cannot be written |

A gap is now one time range and one error in the table. The exemption for times that an opening had only assumed is gone too.

**Cost.** Sound samples within those times get 503 for a minute, and are then refused as `damaged` until the object is back or given up.
A gap reaches from the lost slot to its writer's last, which is at most a flush interval, and further if a sender's clock was fast or its records late.
A gap that no footer describes reaches to the horizon, so current samples of its databases are refused for about two minutes, of which senders drop the second.
The outside script `lost-file-blocks-new-samples` asks that a lagging sender's samples inside a lost file's times be stored, and so is out of date.
`losses::an_owner_that_never_read_a_lost_file_defers_the_samples_of_its_times_until_it_is_back` takes its place.

## The end of a log

| Option | Verdict |
| --- | --- |
| Close after a minute of quiet, and watch for an hour | 0.4.0 |
| No gap closes without a command | A gap whose slots all have names needs no guess, so this would add only work for the operator |
| Name the first slot that is absent, and close when that is given up | Uniform, but the three signals' gaps learn the name at different times, and a mistyped number gives up a real slot |
| **Name the log's folder, once every known slot is back** | Built. One command closes all three signals, and it is refused while a slot is known to be missing |

The command for a single slot that is back is still refused, so a script that gives up what an old error named closes nothing.
A gap that 0.4.0 was still watching awaits the command after the upgrade.

## Tests

| Test | Does |
| --- | --- |
| `unchecked::every_acknowledged_sample_is_returned_once_a_lost_file_or_slot_is_back` | 300 seeds. It loses a random file or the rest of a log, sends random repeats and second values, restores, and compares with what was acknowledged |
| `gaps::no_answer_is_short_however_a_busy_log_is_copied_back` | In the simulation, copies a log back in random pieces and orders, with restarts and pauses of up to 4,000 s |
| The outside checker | It no longer excuses a second value beside a lost object |
