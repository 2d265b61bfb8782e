# Exact quantiles of any number of lines: count, bracket, read again

**Problem.** `quantile_over_time(… | unwrap …)` held each value with its time, 16 bytes, sent them all to the querier and decoded them
there. Over 30 days it passed the query's memory and got 422. The answer must stay exact.

| Option | Why not |
| --- | --- |
| A sketch, as a sharded Loki uses | Not exact |
| Counts of distinct values alone | Enough for whole milliseconds, and no help for values with more digits |
| A few steps at a time | No help for one `[30d]` window |
| Spill sorted runs to disk | A node's disk may be absent, and the values would still cross the network |
| **Counts that merge neighbours when memory is short, then a second reading** | Chosen. The others were weighed on paper |

A pane counts distinct values, keyed by bits that order as the values do. Past its share of memory a shard drops low bits until each
pane has half the entries. Each entry then has a least and a greatest possible value, and the wanted rank among the least and among
the greatest bracket the answer. If they are equal it is exact. Otherwise the lines are read again, and values outside the bracket are
only counted.

The same test judges every reading, so nothing is assumed of the data staying still: if late lines move the answer out of its bracket,
that gives a wider bracket and one more reading, and never a wrong value. A pane keeps at least 32 to 64 entries, so a reading
gains five bits at worst, and usually many more.

The cost is twice the CPU for a query that did not fit before. One that fits reads once. Since values now belong to panes, a quantile's
steps can also be kept and spliced like any other result.
