# An access log lost lines when a batch began with a late one

**Found by** the outside test of clients, with one sender and no fault. Of 12,000 acknowledged lines with whole seconds, 11,950 came
back when one slow request's line opened a batch, and 11,064 when batches were sorted.

**Cause.** [The rule](../identical-lines.md) hashed only a request's "first" seconds, and gave all later ones one origin, on the belief that
they began in that request. A request cannot show that. An older line in front makes "first" too early, and the second that the batch
before had begun then had the same origin in both. Two senders of one stream did the same with no late line at all.

**Fix.** Every line of a coarse clock is known by its request (`logs/origin.rs`). The hash now covers each stream's order, since
`[a, b]` and `[b, a]` in one second are different bytes.

**Resends across the upgrade.** d01889f stored most such lines under origin 1, with no hash, so plain equality cannot both keep two new
requests apart and match each with an old copy. A new origin therefore also records what d01889f would have given, and `ordinal::Seen`
takes an entry for a repeat if its origin is equal or an alias. The old rule's judgment of "first" stays only for that. Without it,
the first batch after each upgrade would be swallowed by the last before it. No stored layout changed.

Aliases are not an equivalence: an old line matches two new ones that do not match each other. That takes a real twin in a second that
the old release wrote, which that release would have merged too. A line that d01889f stored as its stream's only one (origin 0) also
swallows a twin in the same second after the upgrade, since it cannot be told from a line of format 1.

| Also weighed | Why not |
| --- | --- |
| A better guess at "first", such as the largest gap in time | A sorted batch, or a second sender, gives the bytes of an honest later second |
| Hash each second's own lines, where it has many | Keeps more re-batched resends, but loses the lines of two replicas that log the same |
| The old rule below a cut-over time | Needs a time that all nodes agree on, and a backfill would keep the bug |
| Let the writer remember which seconds it has seen | What it knows differs between a request and its resend |

**Tests.** In `crates/logs/tests/repeats`: `whole_seconds_count_exactly_whatever_their_order_senders_and_unchanged_resends` (seeded:
late lines, sorted batches, three senders, batches from one line up; 552 of 636 before), and two across the upgrade, which write the old
parts byte by byte. The outside check's `access-log` probe now has a late line in front of each batch.

**Cost.** A re-batched resend of such a log now doubles whole, where it doubled a second of each batch: 12,000 for 6,000 in the test, and
6,350 before. [That cannot be had together](rebatched-whole-seconds-double.md) with losing nothing. While old and new nodes run together, an old
writer or compactor knows no aliases, so a resend whose two copies came through different releases can still count twice.
