# The trace index names flushes, and a search meets repeats in one unit

**Problem.** Grafana asks for a trace with no time range. Over 11 epochs that may take 60 requests and 1 s, at up to 200 ms a
request, while one database may hold thousands of files. And a retried span can lie in two files for good, yet counts once.

**Options for the index, weighed on paper.**

| Option | Why not |
| --- | --- |
| A filter in each file | A request for each file. |
| One sort order by trace across the database | Every byte is rewritten at each level, and no file can be pruned or expired by time. |
| An index from trace to file or block | Each merge of segments would rewrite it. |
| A root block above the index's pages | One more dependent request in every database. |

**Choice.** An entry maps 44 bits of the key to a flush's sequence, and a segment covers a range of sequences, so segments and
indexes merge independently. Keys are hashes, so pages of equal key width are equally full and a manifest needs only their
lengths. The chain is manifest, index page, directory, then block and dictionary together.

**Measured,** without manifests. A closed database costs 1 request for an absent trace and 4 for a present one; tests hold 11
epochs to 14. A live one with 12 flushes not yet compacted costs 12 and 15, all but two in parallel, and a test holds 300
flushes to 24. Hundreds of GB in one database have not been run: by arithmetic a page is then 250 kB, and each 8 GiB of index is
one more request.

Services, operations and attribute names ride on the same roll-up. The first version scanned spans for them, which made
Jaeger's health check a scan of 30 days.

**Repeats.** Every copy of a span has the same key and start. A unit of search is a key interval and a slice of time in one
database, so all copies meet in it, and content is compared only where trace, start and span id tie. Consecutive files overlap
by seconds, so a cut between slices reads some file twice; slices are therefore eight times larger than that overlap. One span
that is hours late would make its file overlap every slice, so such spans go to a small section of their own.

**Whole traces.** A unit finds its matches, then gathers those traces through the index from a new snapshot. The first idea was
to give a trace to the slice of its newest match. That loses the trace if a newer match arrives between two units. Units now
claim traces in a shared set.

Unflushed spans were at first parsed again by each search. [span-search-speed.md](span-search-speed.md) has what replaced that.
