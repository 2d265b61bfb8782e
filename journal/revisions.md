# Recorded samples have revisions

**Problem.** A recorded sample was final. A sender that was cut off for 25 s left 9 of 14 sums wrong for good, with no fault in the cluster. Five known issues had
that one cause. Around it had grown waits for senders (8 s, 48 s, 60 s), a wait for other groups, a ledger of owed times for each rule, and rules for when an edit makes a
hole permanent. Each was a guess at when the input is complete, and nothing can know that.

**What must hold.** A sample ends up as what its rule gives at its time. An evaluator that wakes cannot undo a later revision. Senders' samples stay final, and cost no more.

## Where a revision is stored

The first idea was that revisions are rare. They are not: remote write delivers up to 5 s late, so a rule with no offset misses the newest scrape of some targets, and
its sums over them are all revised once. Whatever holds a revision is on the ordinary path.

| Option | Verdict |
| --- | --- |
| Overwrite in place, newest wins | Smallest on disk. But "the older file wins" is in the flush, the merge, long series, point look-ups and the repair of gaps, and a compaction sees only ids, so it cannot tell a rule's series from a sender's. The order would need a number beside each sample, or a fence in each table. Not built. |
| A tagged list in the files of histograms, highest number wins | Merges in any order. But each sample is then an allocation when read, and a rule's first sample cannot be told from a sender's unless it goes that way too. Not built. |
| A sibling series for each revision number | No change to storage. But every recorded series becomes two, or ten with a late sender, and they count against the limit that refuses senders. Not built. |
| **The rule's own series, with revision `n` of time `t` at `t + n` ms** | Chosen. |

Intervals are at least a second, so 999 milliseconds after each time are free. The table already takes one value for each series and millisecond and refuses a second, durably and across
takeovers. That is a compare-and-swap on the revision before. So tables, logs, files, compaction, `fsck` and the result cache did not change: the store gained 290 lines, all in the reader and the key.
The usual revision is written just before the next time's first sample, so it is an append in order.

The hidden label names the rule's version, which gives three more things. A rule reads back only its own series, though 6,000 groups may share a metric. Two rules that give one series never conflict.
And a sender's sample is in another stored series, so no rule can touch it.

The price: superseded revisions stay until retention, a query of recorded series is planned twice (it needs a second more of data), and summaries cannot be used.

## Order

"Ordered by the input that they read" needs no number for the input. An evaluator reads the stored sample, then the input, and writes the next millisecond. If that succeeds, its read of the
input began after the revision before was stored. The model (`crates/model/src/revisions.rs`, 430,798 states) fails without each of seven rules.

One of them was not in the plan. No order among writes stops a woken evaluator from adding a series that its successor never gave, or a value where the successor found nothing to change. The
successor has nothing there to win with. So it treats a write to its own output like a late record. That also makes chained rules need no code.

## What to evaluate again

| Option | Verdict |
| --- | --- |
| Work out each query's window from its syntax | Twice, for two languages, with subqueries, `@`, offsets and the margin of HA pairs. Not built. |
| **Evaluate through a backend that notes the keys and times that it is asked for** | Chosen: 30 lines. The databases of those keys tell when they were written, as for the result cache. |

Those marks are for a whole database, so one late sender touches every rule there. Finer marks would be work for each sample, which was ruled out. The pace bounds it instead: times that are twice as old are revised half as often.

What failed on the way:

- Revising a time once it has waited a quarter of its age looks the same, but if each batch runs up to the present it is quadratic. Dropped on paper for fixed levels.
- With one turn for each level, the check of a backfill's own write used the turn, and the senders' backlog that came 2 s later waited for the next. A level now saves three.
- A new evaluator's random delay was first taken from those saved turns. Ten minutes after a takeover, a chain then sometimes waited five more.
- A time could grow too old for its level while it waited, and wait again in the next. The random test found that in 1 of 60 seeds.

## Edits

The catalog stores from when each definition holds, and keeps former ones [for a day](bugs/hours-late-records-revise-nothing.md#rules-that-have-been-edited-since). What should be recorded is then a function of the catalog and the records, and one operation,
which reconciles some times of one version with the store, does the present, backfills, revisions, late-learned edits and ends. `bug-edits-falsify-late-samples.md` had dropped this on paper because a late sample of
the old definition would lie after its marker. Now the marker can be withdrawn.

The random test found that a series lingered after a rename if the successor gave it again a few times later. "Has a value soon" became "has a value at its own next time", for which the label holds the rule's first time.

A rule that reads itself is not revised, since its own sample at that time would be its input. Marking only the rule that closes a ring was tried first: after an outage the ring's counter stood still for the whole gap,
because one member was backfilled before the other. All members now go time by time.

## Cost

One node with two cores, release builds, the store at 20 to 200 ms, on a busy machine. 5,000 series are scraped every 5 s and sent 2 s later. Each of 50 groups records 100 rates and their sum every 5 s.
CPU is the node's, over 80 s, in each of three runs. Without rules it is 0.7 to 0.8 s. Wrong samples are of one group's sums.

| Senders | Version | CPU, s | Times evaluated for each rule's time | Samples revised, of 80,800 | Wrong |
| --- | --- | --- | --- | --- | --- |
| Prompt | 0.4.0 | 4.10, 3.74, 4.07 | 1 | | 0 of 39 |
| Prompt | This | 5.06, 4.67, 5.16 | 2.9 | 28,000 | 0 of 39 |
| A tenth always 60 s late | 0.4.0 | 3.99, 3.70, 4.08 | 1 | | 18 of 18 |
| A tenth always 60 s late | This | 8.92, 7.99, 9.11 | 11 | 85,000 | 0 of 19 |

So recording costs a quarter more, and a sender that is twelve intervals late costs 1.8 times that. Each late sample lies in twelve windows there, and the pace makes that about one revision for each sample.

In simulated time, one rule of 1 m makes these reads in an hour, with one of its two senders always so late (`a_sender_that_is_always_late_costs_few_queries`).

| Late by | 5 s | 2 min | 10 min | 30 min | 55 min |
| --- | --- | --- | --- | --- | --- |
| Reads | 120 | 120 | 180 | 144 | 144 |
| Seconds that they span, in thousands | 29 | 36 | 68 | 46 | 46 |

Reading 30 days of 100 series of random fractions, at one a minute, in the optimised test build:

| Series | ns a shown sample, at first | With revisions dropped in place | Bytes a time |
| --- | --- | --- | --- |
| A sender's | 6.5 | 5.8 | 5.9 |
| Recorded | 27 | 8.5 | 5.9 |
| Recorded, each revised once | 40 | 17.5 | 12.1 |

A sender's series pays one comparison when it is read, and a test of a bit mask when it is written. Neither was timed apart.

**Left.** [recorded-succession.md](recorded-succession.md) ends the four wrong answers that this design still had. How far a group has recorded is one number, so a rule that needs a lost file
holds back alerts on its siblings for 5 minutes. A compaction could drop superseded revisions if it knew the labels, which would also let summaries back in. A block of labels that has any recorded series is matched without its cached hashes, as with HA pairs.

## Rules in detail, at `025adb94`

| If | Then |
| --- | --- |
| A sample or line arrives late | The times whose query covers it are evaluated again, up to 65 minutes back. So are those of rules that read the result, in any group. |
| A rule no longer gives a series at such a time | That sample is withdrawn. |
| Times are missed, in an outage or because the group is slow | The group goes on with the present, and backfills them. It gives up on those that are 65 minutes and 120 intervals old. |
| A query is refused, or needs a damaged object | The rule shows the error, and is tried again at least every 10 s. Its readers go on with its last samples, and are revised once it is backfilled. |
| A rule is at fault, as with a many-to-many match or its group's `limit` | It shows the error, has no sample for that time, and ends no series. |
| Two nodes evaluate a group, or one wakes from a pause | Writers refuse what it worked out before the queriers changed. A revision never replaces one that read more. |
| A sender writes to the same series | Both show. At the same millisecond the sender's sample wins, and it is never revised. |

A backlog is normally in the recorded series after the group's next time, or within a minute if its interval is longer. Each further group in a chain
takes as long again. Where late records keep coming, or a group has just moved to another node, a time waits for up to half its age, and never
more than 5 minutes.

A rule that is removed or changed ends its series at its next time. It leaves them to any rule that gives them at that rule's next time, so renaming or
moving a group leaves no gap. For that it waits until the other rules of its metric have run, for 5 minutes at most, and for 10 s after such a rule's group has been deleted.

A new rule replaces the likest rule of its metric that is removed, in any group. It begins where that one ends, whatever their `query_offset`,
and ends that one's other series with its own first samples. A move in two requests leaves out, or records twice, only the time between them.

A changed or moved rule stores new series under the same labels. For an hour, both count towards `--tenant-series`.

## Cost

Each time takes two queries for a rule, of its input and of its own last samples. One query evaluates all recent times that need it. The latest
samples of ordinary senders arrive a few seconds after a rule has run, so expect one revision of most samples. A `query_offset` of a minute avoids that.

A database reports at which times it has been written, but not to which series. So a late sender makes all rules that read its databases evaluate
those times again, and only samples that differ are written. Times that are twice as old are revised half as often, and at most eight of a node's
groups query the past at once.

With a tenth of the input always 12 intervals late, a node that only runs rules takes 1.8 times the CPU that it takes with prompt senders.
