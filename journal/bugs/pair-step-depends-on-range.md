# A pair's counter had one value in a graph and another in an instant query

**Found by** an outside test.

**How it showed.** Both replicas stopped, one with a clock 90 s behind. A graph, a refreshed graph and an instant query disagreed within the lookback.

**Cause.** An instant selector held the newest reading that it had lately shown. To find that, it looked at one sample before its window, which only a longer query had read.

**Fix.** An instant selector holds nothing. It shows the sample that the dates choose.

**Test.** `pairs::exact::a_step_after_both_replicas_stop_is_the_same_in_a_graph_and_an_instant_query` failed before.

**Cost.** Under a skew, a graph of a raw counter can step back at a switch.
