# One TraceQL search took a node past its memory

**Found by** the outside test of limits. d01889f has it too.

**How it showed.** `select` of eight attributes with `spss=0`, on a trace of 100,000 spans, took a node of 1 GiB to 2,455 MiB.

**Cause.** Each trace became a tree of JSON, with over a kilobyte for each attribute and its first set twice, and the body was then copied. None of that was charged.

**Fix.** `api/hits_json.rs` writes one span at a time, charges what it writes, and yields.

**Test.** `the_reply_of_a_search_counts_against_its_query`, which got 200 before.

**Cost.** A reply that does not fit in `--query-memory` gets 422. The members of its objects come in another order.
