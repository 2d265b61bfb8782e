# `quantile` got 422 for points that it did not return

**Found by** comparing the manual with 0.3.0's, which says that an aggregation needs memory only for its groups. 0.3.0 has it too.

**How it showed.** With 4,000 series, 3,001 steps and 32 MiB, `quantile by (zone) (0.9, m)` failed for memory.

**Cause.** An exact quantile has no small state to merge, so the querier held every step of every series.

**Fix.** If that does not fit, the aggregation is evaluated for a quarter of the steps at a time, then a sixteenth, and so on. Each piece frees what it held. Only the outermost
`quantile` that is in pieces shortens them, or nested ones would multiply their attempts.

The first attempt tried again at once. The failed piece's cancelled tasks still held their memory, so every shorter piece failed too. It now waits 50 ms.
An outside test of the fix then got 422 for `quantile(0.9, m) / avg(m)` in 4 of 12 tries, since the other operand was charged during a piece that was too long. Operands beside a `quantile` are now read one at a time.

**Tests.** `choosing::a_quantile_of_more_points_than_fit_is_exact` and `no_operand_is_read_beside_one_that_finds_out_what_fits`, which failed before.

**Cost.** Those operands' times add up. A query in pieces reads its series once for each piece, so it can reach its time limit where it got 422 at once. One that cannot fit at all is tried up to 11 times.

**Second fix.** One step of all series still had to fit, with their labels. If it does not, shards now count each group's values in bounded room, and the querier
narrows the answer by [reading again, as LogQL does](../log-quantiles.md). The two share that code. A query that was answered before takes the same path as before.

The first version counted series in batches of 512 and was charged afterwards. With a group for each, that could take hundreds of megabytes uncharged, so each series is now charged as it comes.

**Its test.** `choosing::a_quantile_answers_where_one_step_of_its_series_does_not_fit` was an expected failure. On three debug nodes with 200,000 series and 16 MiB, 48 of 48 queries
got 422 before. Now all were equal to a sorted list's, also after a node was killed, and the first eight took 0.5 to 1.5 s.

An outside test of that fix then asked for the present median of a rising value while scrapes arrived, and got 422 in 20 of 32 tries: between readings the answer left its narrow bracket.
Later readings now have more room, and their bracket keeps a margin of ranks to either side. `a_counted_quantile_settles_while_its_values_drift` failed before. Values that outrun that margin for 20 readings get 503, since a retry can succeed.

**Its cost.** Such a query first fails for every length of piece, and then reads its series a few times. While a node of 0.3.0 has a shard, it gets 422 as before.
