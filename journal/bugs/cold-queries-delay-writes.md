# Cold queries delay writes on a slow link (fixed)

**Found by** the [measurements of the budget](../one-order.md#the-link), for 0.3.0: on links of 22 MB/s they took the p99 of acknowledgments from 452 to 1,870 ms.

**How it shows today.** `experiments/tight-links/links.py` ran `4605b18` at a quarter of that size: three nodes with a cache of 1 MiB, links of 5.5 MB/s, and 1.25% of Larkspur.
With no queries, nothing was retried and senders stayed within 0.4 s. With 125 cold queries a second, writes got 503, and senders were 17 s behind after 34 s. That is one run
each, on four cores, and the use of the links was not recorded in the second.

**Cause.** The window for reads never falls below 4 MiB. A link of under about 40 MB/s carries less than that while the store answers, so the rest queues ahead of writes.

**An earlier attempt.** The least window was once 1 MiB. On virtual machines it then sat there on an idle link, and a replay ran at 7 MB/s. Pacing the bodies would need no
least window, and has not been tried.

**Wrong guess.** That `scripts/narrow_link.py` would show it. There one node's writes took 0.31 s beside 64 cold queries, and 0.27 s alone. It gives each connection its turn.

**Test.** `known_issue_cold_queries_leave_no_queue_on_a_slow_link`, of the window alone, is expected to fail.

**Fixed since.** [The window's floor follows the link's speed](../store-tail.md). The test of the window now passes, as `cold_queries_leave_no_queue_on_a_slow_link`. The run on narrow links was not repeated.
