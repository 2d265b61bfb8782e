# Unflushed samples that readers do not lock

Under an incident's queries the cluster collapsed in five seconds with cores to spare. Stack samples showed writes, and with them
heartbeats, waiting for the table's mutex while readers scanned a family's rows. A reader also had the owner encode a message that
it then decoded, in the same process. Unflushed samples took 16 bytes each.

Figures are from a shared machine whose other cores were busy, so they vary by about a fifth from run to run.

## Design

| Question | Chosen | Weighed on paper and dropped |
| --- | --- | --- |
| How samples lie | A chain of cache lines for each series, about 3 bytes a sample, in atomic words | Rows by family: a selector costs its family, not its matches. Bit-packed chunks: about 0.5 bytes less a sample, for slower decoding |
| When a sample enters | When its record is made. Applying only publishes the chain's end | When it is durable: repeats would need a second place to look, and the log's task would do the appending. The price is that a freeze appends the records in flight again |
| Where flushed series' labels are | Only in files, and their cache | All in the table, about 90 bytes a series more, with an index to build in every takeover |
| A reader on another node | The owner matches in its own files, and sends chains as they are | A Bloom filter for each series, as before: 16 bytes each, a scan of the family, and false matches |
| Index of new series | Each label links its series, newest first | Immutable runs, merged in tiers: about four merges for each series |

## What went wrong first

- **A remote reader rebuilt a table from the message**, so that there would be one reader. That took about 300 bytes a series, and
  failed the test that reads a name larger than the query's memory. It now reads chains where they lie in the message.
- **A series' row and its labels were two allocations.** Following a label's links was then two dependent cache misses a series, and
  27% of all query time on the owners of a hot name, where a whole service is new. Rows now lie end to end, and a large selector's sorted
  matches are remembered and extended. The same change, with prefetching, took a flush of new series from about 2,200 ns each to 1,250.
- **Loads do not prefetch well.** A loop of loads whose results nothing needs still fills the reorder buffer, and each address took
  two indirections. Prefetch instructions replaced them.

## Cardinality

An explosion wedged all tenants because the map's pending resize counted three times against the budget, and only a write would
finish it. Nothing now grows in one step: states are in pages, and the map is in 64 shards of 8-byte entries.

The limit was for one database at 128 bytes a series. A writer now has several databases, so they share one count, at 256 bytes. A fixed limit for
each tenant still lets three offenders fill the writer, so each may have twice what is left of the whole, as a switch shares its buffer:
81, 27, 9 and 3 parts of 121. The count is for each epoch, since a cutover would otherwise refuse a sound tenant's series for good.
The first version counted introduced series at once. That refused the replacements of pods which ended around a cutover, so they have a count of their own again.
Refused samples cause no flush, so a tenant at its limit sweeps by itself.

One tenant sent 50,000 new series a second for 45 s to a 1 GiB node, in its second epoch. It was refused from 1,047,659 series on.
The node peaked at 331 MiB, and another tenant's 200 requests, each with new series, were all acknowledged, the slowest in 0.44 s.

## Short holds of the lock

In the full incident, acknowledgments had a p99 of 1.5 to 3 s while new series kept arriving, and 0.55 s afterwards. The hottest tables grew from 1M to 3.5M
series, and their logs lost ticks. A request waits for its slowest database, so we timed each hold of a table's lock, in `remote_write_speed -- 17500 1`
(3.5M series, one table). One run each, with only this crate fully optimised, beside a compiler on the same cores, so single holds are noisy.

| Longest hold, ms | Write of new series | Freeze | Freeze with a sweep that ends nothing |
| --- | --- | --- | --- |
| Before | 117 | 34 | 72 |
| Indexes lie in pages, and each insert copies 16 positions to the larger one | 19 | 19 (unchanged code) | 59 (unchanged code) |
| A freeze reaches a page of series when that next changes, and a sweep lists slots only once one ends | 30 (unchanged code) | under 0.1 | 24 |

Readers still see one table, since the smaller serves until the larger is whole. Shards would have a reader take 64 references, and tables that are never merged
would make each miss probe them all. Pages also spare the first write after a freeze a 32 MB allocation, which matters where fresh memory costs 4 s a GB.

Then one node with one range took `bench --signals metrics --scale 0.05 --incident 10s --ramp 40s --duration 65s`: up to 2.7M series and 480,000 samples a second, with
queries. Two of about 10,000 writes held the lock for over 12 ms, both for 15. A freeze took at most 6.7 ms, of which 5.9 went in appending 96,000 samples in flight again.

- **The stall of seconds did not appear on that node, before or after**: p99 was 481 and 466 ms. So these holds are not shown to be its cause.
- Freeing a generation was a wrong guess. It takes at most 11 ms, outside the lock. The series map's shards did not show either.
- In the example, one write soon after a flush takes 40 to 50 ms in every variant. We did not find why. The node, whose allocator keeps free pages, has no such write.
- **A sweep still passes over every series under the lock**, at the first freeze and every 15 minutes. If it ends any, it also rebuilds the map, which we did not time.

## Lost labels

A file of living series has no end in time, so every query needed it. Giving the lost file an end, in the manifest, makes the usual pruning
and retention do the rest, on any node and for dormant databases too.

- Forgetting the file's series would be simpler than asking for their labels again. But the same ids bring back their whole history.
- Caches hide a loss from the owner, while it acknowledges samples that nothing could name after a crash. So it asks the store once a
  minute: at ten files in each of 48 databases, about $8 a month.
- A record names most series by ordinal alone. Without the labels, the family and group come from the files of samples, so a series is
  named in full until it has a sample.

## Rules in detail, at `025adb94`

A gateway names a series by the top 32 bits of its hash. Each 128 such names have a checksum of the next 64 bits of every hash,
which the writer compares with that of the series it found. Where known series share a name, it tries each choice. If a name is
unknown, or no choice fits, it asks for labels and stores nothing of that request's part. `part.rs` has the layout.

## Unflushed samples

| Structure | Holds | Size |
| --- | --- | --- |
| Series | 96 bits of hash, id, newest time and value | About 75 bytes for each series that has not ended |
| Chains | A series' codes since the last flush, in linked cache lines | About 3 bytes a sample, in steps of 64 bytes a series |
| Postings | The labels of series that are in no file yet. Each label links the series that have it | About 20 bytes a series and 8 a label, and each distinct label once |

Only writes take the table's lock. A sample is appended when its record is made, and shown once that is durable, by publishing
its chain's new end. A reader in the owner's process takes a pointer to these structures, matches flushed series in the files
and new ones in the postings, and reads each chain in place. For a reader on another node the owner does the matching, and sends
the chains as they are. A large selector's matches among new series are remembered, and extended by those that came since.

### A lost file of labels

While samples arrive, an owner checks five times in a `--flush-interval` that its files of living series are there, and every
fifteenth time reads them whole. A file that is missing or damaged gets an end in time in the manifest, at the database's newest
sample. Only queries that reach back to then still need it, and fail with its name.

| Found by | Its series | After `treering accept-loss` |
| --- | --- | --- |
| A running owner | Keep their ids. Their labels are stored again with their next samples. | Those that went on have their whole history |
| An owner that opens the database | Come back as new series. Their samples in the log are flushed under the old ids. | Their history is gone, unless a restored slot has stored their labels again |

Putting the file back restores every answer. If a file of marks is lost at an opening, all series come back as new, and no query fails.
While one is missing, no series is retired.

If the files of samples that have an id are lost too, the log gives only its ordinal. Its samples are then flushed with family and
group 0, where readers look for those of every series in a file that was given an end.

A sample that a lost file may contradict gets 503 with the file's name, and the rest of its request is stored. After a minute of that it is
refused as `damaged`, so that its sender can go on. Samples outside the file's times are not affected.

| Lost | It may contradict a sample within its times, if |
| --- | --- |
| A file of samples | the series may have a later one. If the database was opened without one of its 16 newest files, any series that it then had may |
| A file of labels | another id of the same family and group may have a sample at that millisecond |

### A restored slot

When a lost slot is back, its database may have ended its series, or given them other ids. So its samples are
flushed with their series' labels again, as those of series that began and ended with them, and with no marks. Where two files of
ended series have one id, a merge keeps the earlier start and the later end. Its files of samples get the sequence 0.
No other value can have been stored meanwhile: a new sample within the gap's times gets 503, and after a minute `damaged`.

## Takeover

`cargo run --release -p treering-ingest --example remote_write_speed -- 6000 7` opens 1.2M series in 750 ns of CPU each, and replays
a sample in 50 ns. So 400,000 series with 7M samples cost 0.65 CPU-seconds, and 1.2M with a full log of 27M cost 2.3. Decoding and hashing are spread over
the cores; registering and appending are not. A full log at the peak misses the budget. The next steps are to flush samples at a third of the
bytes that lines are, while a series still gets several samples in each file, and to stop decoding the last flush for each series' newest time.
