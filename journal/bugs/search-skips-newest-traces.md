# A search left out the newest traces

**Found by** the outside test of logs and traces. With 200 traces of five services each, `limit=200` returned 40, and `limit=20`
returned older traces in place of newer ones. Jaeger's search shares the code.

**Cause.** Each batch kept its `limit` newest pairs of time and id. Since spans are stored by service, a batch lists a trace once for
each of its pieces, so a few traces took all the places, and the batch was never read again.

**Why the generated test missed it.** Its plain server got each trace's spans in a row. Its scattered server resent spans, and a batch
that may hold a repeat is sorted by trace, which joins the pieces. Neither had pieces without repeats.

**Fix.** A batch ranks through the same structure as the shard and the querier, in which a trace has one place.

**Tests** (`traceql/tests/api/shortcuts.rs`). `searches_return_the_newest_traces_however_many_pieces_each_has` compares Tempo's and
Jaeger's searches with a model, at limits from 1 to 150, over 16 layouts without resends. It failed on its first seed.

**The other shortcuts.** `a_prefilter_passes_every_span_that_its_condition_does` compares conditions on odd values with the same
conditions hidden from storage. It passed before the fix too. Reading the shares of shards, the cut of the newest spans and the
filters for whole traces showed nothing. The early stop of tag values was wrong: see `bug-tag-values-ignore-second-span-set.md`.

**Cost.** Not measured. A piece older than the batch's worst winner costs one comparison.
