# A pair's gauge with a counter's name lost minutes of samples

**Found by** an outside test.

**How it showed.** One replica was away for two minutes. A remote read of `pg_stat_activity_count` then lacked 270 s, and its graph froze. The clocks were right.

**Cause.** A series that fell often, and never from far up, was taken for a counter in a crash loop. Any small gauge passes that test. No skew fitted it, so the largest was assumed, and all readings within 200 s of a switch were left out.

**Fix.** [Dates alone choose the samples](../ha-right-clocks.md). Only a query's function makes a series a counter, and the test of names and shapes is deleted.

**Test.** `pairs::exact::each_step_of_a_graph_shows_the_sample_that_the_dates_choose_in_any_range` and `a_window_reads_one_replica_or_the_splice` failed at their first seed, for `noise_count`.

**Cost.** Under a skew, a graph, listing or copy of a raw counter can step back at a switch.
