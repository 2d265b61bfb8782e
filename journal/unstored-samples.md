# Rules read samples that are not stored yet

**Problem.** A rule saw another's sample only after its trip to the bucket. That gave two wrong answers.

- A running total was revised one time for each write, which is slower than the present moves on. With a sender always 20 s late, it [never caught up](bugs/busy-running-totals-fall-behind.md).
- While writes failed, nothing was recorded, so [an alert on a recorded series waited](bugs/alerts-without-news.md).

## How a query gets them

| Option | Verdict |
| --- | --- |
| Put the recording rule's expression in place of its selector | No answer for a range, another group's times, LogQL or a rule that reads itself. Not built |
| Send the samples to the shards with the task | Changes the hot reader, the result cache's key and shared scans. Not built |
| Merge them into the shards' replies | The replies are already aggregated |
| **Copy the metric's stored samples to the evaluator, and run the task there on a table that has both** | Chosen |

The copy is in stored form, with every revision and replica, and the table is the store's own engine, as for span metrics. So no code says a second time how revisions, stale markers and senders' samples combine.
Each series is whole in one reply, so a selector of many names is split: the shards read all metrics but those.

The price is that the metric's samples in the window travel to the evaluator, for each time. So passes do not use it: `sum(rate(recorded[1h]))` would fetch an hour of samples to save one write.

`unstored_samples_give_the_answers_that_they_would_once_stored` compares 2,160 random queries with a store that has all samples.

## Running totals

A *run* evaluates the times of a group's recursive rules in order, until the next pass is due or for as long as a pass takes, and writes once. It confirms the map once, and looks for removals once at its end.
If that look forbids a change, the run is dropped as a failed write is. A query that fails after the first ends the run, so one that does not fit in memory falls back to a write for each time.

No new rule of order was needed. If a run's revision loses to another evaluator's, that write marks the later times, as any write to a rule's input does.

The table has the age in seconds of the oldest wrong sample of a total, after 480 s of simulated time. The group has five rules, two of them totals, and its sender is 20 s late. Writes take 300 ms.

| Interval, and time of a read | Before | Runs | And one run in each round | And a run after each other query, as long as a pass |
| --- | --- | --- | --- | --- |
| 1 s, 0 ms | 311 | 30 | 23 | |
| 1 s, 10 ms | | 27 | 24 | 24 |
| 1 s, 30 ms | | 106 | 106 | 106 |
| 2 s, 0 ms | | 479 | 23 | |
| 2 s, 30 ms | | 479 | 33 | 25 |
| 2 s, 100 ms | | | 127 | 127 |
| 3 s, 30 ms | | 56 | 32 | 26 |
| 3 s, 100 ms | | | 479 | 44 |

**A wrong guess** was that writes were the only cause. With runs alone, the group of 2 s never revised its totals at all. Its passes left room for one query between them, and plain rules, which went first, always had one to make.
The group of 1 s escaped that only because it missed times, which go first of all. So totals and plain rules now take turns.

Where a pass's queries alone come near the interval, as in the rows that stay over 100, the group is simply too slow. Once a revision has waited 6 minutes, its [health](bugs/rule-that-is-behind-shows-ok.md) says so.

On one real node, the same group of 1 s ran for 240 s with the store at 20 to 200 ms. That was one run of each version, side by side on a busy machine, and the new one was not a release build.

| Age of the oldest wrong sample, s | Plain rule before the totals | Totals | Plain rule after them | Times that a total recorded, of 239 |
| --- | --- | --- | --- | --- |
| a3b33d0d | 48 | 222, 224 | 207 | 63 |
| This | 24 | 24, 24 | 25 | 236 |

## Alerts while writes fail

The plan was to lay the group's pending samples over its alerts. But alerts are evaluated by name, on other nodes than the recording rules, and evaluators never talk. Nor are there pending samples, since a group stops when writes fail.

So the alert's evaluator *stands in* for the recording rules that it reads, even through others. It goes on from their checkpoints with their own code, and keeps the samples in memory until writes work.
Such evaluations can begin and fire alerts, and end none, like all in an outage.

- **Each alerting rule does so for itself.** One set for the node would save repeats, but one slow rule would then hold up all. These queries take the eight turns of the node's rounds, which are idle then. Their cost with many rules was not measured.
- **It declines** for rules that read `ALERTS`, and after an edit in the last 5 minutes. Whether a former rule's series end or are handed on depends on other groups' progress, and a wrong guess would page on `absent()`. The alert then waits as before, and its health is `err`.
- **It can fire an interval sooner than a healthy cluster.** The test that compares the two first failed for that reason. A group whose time is 46 ms after its input's misses that sample until it is revised, while a stand-in has it at once.

The other side of this is that `absent()` of a recorded series now pages in a long outage, as it always did for a sender's series.

On the real node, every PUT then failed for 120 s, and a recorded condition began 20 s in. Its alert was sent 2 s later. a3b33d0d sent it only after the outage.
