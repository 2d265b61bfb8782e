# One log, three replay points

The three signals share a log, because PUTs follow the number of logs. The simple design also flushes them together,
with one replay point.

Rough arithmetic for one Larkspur writer rejects that. Lines and spans bring about 10 MB of log a second and samples
about 4 MB, so a joint 128 MiB limit flushes every 9 s. That is one or two samples for each of 1.5 million series: a
file of nearly all overhead, which compaction then pays to rewrite. A log storm would make it worse.

So each signal flushes by its own bytes and has its own replay point. The cost is that a replay starts at the oldest of
the three. To avoid downloading the others' flushed records, a slot has a fixed header that locates each signal's
section, and an old slot is read in two small requests. A flush also advances the point of any signal with nothing
unflushed, or an idle signal would pin the log for ever.

The joint design was not built, so this rests on the estimate and not on a measurement.

## Garbage is found by listing

Remembering which files died would miss those of a crashed flush, a lost compactor or a PUT that landed late. An owner
lists its folder every 150 s instead (about $0.10 a month for each page of the listing) and deletes what its committed
manifest cannot need. One rule then covers every case, and a fenced-out owner may run it safely.

Flushed slots are also deleted at once, by number. In a 90 s run of real nodes the bucket held 1.2 GB, of which 92 MiB
were files: a log is many times the size of what it becomes.

## The map stays one object

With 480 members and two epochs of 480 ranges it is 30 KB, measured. Each further dormant epoch of that size adds about
11 KB by arithmetic. Keeping epochs by reference would save only the boundaries, under half of that, and would give
routing a second object to fetch, so it was not built.
