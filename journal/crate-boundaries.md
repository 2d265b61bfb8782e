# The cluster moves opaque parts, and a shard spans epochs

**Problem.** Three signals share one log per database, since a log PUT each second costs $13 a month and one log per signal
would triple that. The fencing protocol must be simulated by the hundred thousand seeds, and each signal's format must be
free to change for speed. If the cluster knew what a sample is, both would be slow to work on.

**Choice.** A few traits in `core` are all that joins the halves:

- `Batch` gives each row's key and time, and encodes any subset of rows as a part.
- `Table` checks a part, appends it to a `Log`, and applies it once it is durable. `Engine` opens tables and compacts files.
- `Backend` runs a task on each `Shard`. A shard is a key interval over all epochs, not a database.

So the simulation runs the real cluster code over a toy engine, and the language tests run the real engines over
`core::local`, an in-process stand-in for the cluster.

**Options weighed, on paper.**

| Question | Rejected | Why |
| --- | --- | --- |
| What is the unit of a query? | A database | A `rate` across a cutover, or a trace with spans in two epochs, would have to travel to the querier as raw data. With a key interval, it is whole in one worker. The price: where boundaries moved between epochs, two shards read the same old database's index. |
| How is a snapshot made atomic against a flush? | A lock or a versioned view around the table and the file list, in each engine | Three copies of delicate code. Instead a reader takes the unflushed records first and the file list second, and a flush publishes the list before it drops the records. A record can then be seen twice but never missed, and readers must drop repeats anyway, for retries. |
| Who knows that a database lacks a series' labels? | A cache in each gateway | 18M series in each of 48 gateways, with a random memory access per sample, and wrong after every takeover. Instead the gateway sends hashes, and the owner names the rows that it cannot resolve (`Outcome::incomplete`) before it logs anything. A new series costs one more round trip inside the cluster, well below the 250 ms log interval. |
| Where do exemplars and metadata live? | New point types in the sample format | They are rare, textual and have no conflicts, which describes log lines. They are stored as lines in a side tenant that no client can name, and got durability, retention and deduplication with no new format. |

## Splitting the cluster

By 0.4.0 `cluster` had 28,400 lines and seven jobs, so any change rebuilt it with its 9,100 lines of simulation. It is now eight crates in a line: `bucket`, `map`, `context`,
`log`, `database`, `coordinator`, `node` and `sim`. I expected the circle through `Context` to need a redesign. It was two fields and one call:

| Edge | Cure |
| --- | --- |
| `Context` held the slot reads that replays share, a type of `log` | They belong to what a node's databases share |
| `Context` held the unreported leases, a type of `database` | It is a plain map of the map's own types |
| The coordinator asked its node's `Membership`, which holds the writer | A trait of five questions, `Candidate` |

`context` was not in the plan. The alternative was to put the view and the links in `map`, which would then do I/O. The simulation's switches were `cfg(test)`, which does not cross crates, and are now a feature that only its tests turn on.
