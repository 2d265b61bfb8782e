# Neighbouring shards share a worker, and there is no catalogue

**Problem.** Shards follow the newest epoch's 48 ranges, and went to those ranges' owners, which are dealt in turn. A database of
an old epoch of 12 ranges then straddles four shards on four nodes, and each read its manifest, index and filters. A search of
all streams in 330 databases made 2,419 requests where 990 would do.

**Measured** on 4 nodes, with 10M lines and 10M spans in 11 epochs. Requests are the most of three cold queries (one, in the
first row). The machine's load average was over 1,000, so the times only rank the options.

| Option | Token in all streams | Count by service | Span search | Span search, p50 |
| --- | --- | --- | --- | --- |
| Owners | 2,419 | 1,666 | | |
| Owners, with shared GETs | 2,051 | 1,343 | 4,597 | 2.1 s |
| **Neighbouring shards on one worker** | 1,427 | 760 | 2,714 | 2.1 s |
| The same, merged into one task a worker | 1,192 | 710 | 2,848 | 4.0 s |

Merging was expected to win, since one task coalesces its reads. It saves a sixth of the token search's requests, but each
engine bounds its reads in flight by the task, so four tasks did the span search in twice the time of 48.

**Choice.** Neighbours share a worker only when a query covers every range and meets at least two dormant databases for each
shard. Named and recent queries stay with the owners, who hold the unflushed records and the newest files. With as many
queriers as ranges nothing can be grouped, and the repeats return: by arithmetic about 800 opens for 330 databases. That matters
only while databases are small, since a large one has many files and a boundary cuts few of them.

Boundaries that never cut a named interval were dropped: a boundary falls inside a name only when that name is a large share of
the load, and then its query gains from the extra shards.

## No catalogue

A cold named query reads 44 manifests, a third of its requests and one of its three to five rounds. Two ways to remove them
were weighed on paper.

| Option | One metric, against 14 requests in one epoch | Why not |
| --- | --- | --- |
| None | 136 | |
| One object for each dormant epoch | 136: 4 workers x 11 objects | No gain. |
| One object for all | 96, in as many rounds | It grows with the data, to about 500,000 files at Larkspur's volume, and every late record outdates it. |
| Fetching manifests in the background | 92, and a round less | It only renames a cold cache, and makes dormant databases cost requests and memory on every node. |

None comes near twice the requests of one epoch. The floor is a request for each database that may hold a match, because data
never moves between databases. The ratio falls only as databases grow past one run of files, which [series-order.md](series-order.md#what-queries-cost-at-a-real-density) works out.
The absolute targets are met without them, so manifests are simply cached, by version, within the cache's budget.

## Measuring many epochs on a cluster

This fills 330 databases in 11 epochs with all three signals, thinned, and times each kind of query.

```sh
start=2026-12-06T00:00:00Z; i=0; history=    # a little over 30 days ago
for ranges in 12 16 19 23 26 30 34 37 41 44 48; do
  history+="$(date -u -d "$start + $((i * 30 * 86400 / 11)) seconds" +%FT%TZ)=$ranges,"; i=$((i + 1))
done
TREERING_RETENTION=40d TREERING_MEMORY=6GiB TREERING_FLUSH_INTERVAL=15s TREERING_QUIET_AFTER=15s TREERING_QUERY_TIMEOUT=40s \
  treering dev --nodes 4 --dir /var/tmp/history --store-latency 20ms..200ms --history "${history%,}" &

bench="treering bench --cluster /var/tmp/history/cluster.json --scale 0.02 --duration 30d --start $start --backfill 1e9,1e8,1e8"
$bench --steps send --request-size 10000,1000,1000
# Wait until `treering status` shows the 330 databases dormant. The four nodes open an epoch of their own in 5 minutes.
$bench --steps queries --caches cold --repeats 20
$bench --steps queries --caches warm
$bench --steps audit
```
