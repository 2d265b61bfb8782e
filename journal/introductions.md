# Introductions: a cutover with no new series

[Seeds](seeds.md) have replaced them.

**Problem.** A new epoch's databases are empty, so every active series is new within one scrape interval. At the incident's peak
that is 54M series in 6 s. Each needs a second trip for its labels, a registration, room in the log and fresh memory. On separate
machines it put senders 45 s behind ([run 5](incident-on-separate-machines.md)). The map announces the epoch two minutes ahead,
and nothing used that time.

## Options

| Option | Verdict |
| --- | --- |
| Gateways send hashes to the next database, for a slice of the key space that moves with time, and labels when asked | On paper. A gateway sees a series only now and then, and knows no scrape interval. A 30 s slice offers each 6 s series five times, adds 48 tiny parts to every request, and misses series scraped once a minute. |
| The old owner copies its files of labels to the new databases | On paper. Cheapest in CPU, but it moves stored bytes between databases, and brings series that have gone idle. |
| The new database keeps labels in memory only, until the first sample | On paper. It saves the second trip, but registration and logging still come at once, and 250 bytes a series are held for two minutes. |
| **The old owner asks the gateway, in its reply** | Built. The owner has the series' entry in its cache anyway, so one bit there makes it exactly once. The gateway still has the labels in the request that it is answering. |

The owner picks whole parts, as long as it is behind a pace that reaches 100% at four fifths of max-future. Picking single series
by hash would give parts of two or three labels, which neither compress nor pay for their message.

The new database logs an introduced series like any other, as if its last sample were just before the epoch. Queries and listings
already demanded a sample, so no reader changed, and neither did the format.

## Results

Separate machines, with each writer carrying what it does in the full incident. One run each. Other changes came between the runs,
so the table does not isolate this one. An end-to-end test does: across a cutover, no part is sent again for its labels.

| At the cutover | Without, 12 to 48 | With, 9 to 36 |
| --- | --- | --- |
| Acknowledgment p50, p99 | 17 s, 35 s | 351 ms, 1.0 s |
| Senders behind, at most | 45 s | 1.1 s |
| Retries | many | none |

The price is one more trip for each series' labels, also for those that end before the cutover, and PUTs by the new databases for
two minutes before they have samples.

## What the outside check found

Both faults passed the unit tests that were written with the change.

- **Introduced series held places under the tenant's limit.** When half of a tenant's pods were replaced at the cutover, their
  successors were refused for good, for an hour. An introduced series now counts from its first sample. After a takeover nothing
  says which series were only introduced, so every series that recovery saw no sample of is treated so. The limit can be passed by
  up to itself, which is the safe side: the memory is already spent.
- **Version 0.1.0 ends such a series at the beginning of time**, if it takes the database over in a rolling upgrade. No answer
  changed, but the life that compaction then wrote was reversed, and `fsck` called the file damaged. Labels' times are stored to
  four minutes, and `fsck` now compares them at that precision.
