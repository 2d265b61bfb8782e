# New series failed when a database moved, far below their tenant's limit

**Found by** the outside test of the core.

**How it showed.** With under 1% of `max_global_series_per_user` used, each stop or join gave 503 to 2 to 22% of writes with a new series.

**Cause.** A share was a total of series. A database that came used it up, and one that went voided it. A writer had none until a write had failed for want of one,
and nothing was dealt while a database was between two writers.

**Fix.** A share rises and falls with the tables that come and go, so the room for new series stays the same. Every node is dealt some room of each limit that is in use, so a standby has it before it takes over,
and needs no coordinator then. Room is also dealt while a database is reported twice, since that sum is too high. If a share does run out, [the gateway waits](series-limit-starves-polite-senders.md).

**Tests.** `within_limits::new_series_far_below_the_clusters_limit_wait_for_no_share_while_nodes_stop`, and two in `grants`. All failed before.

**Cost.** Each answer has an entry for every tenant with the limit. Not measured.

**The outside test of this fix** found `many-tenants-swamp-the-dealer`, which is partly open. Every quota is dealt to every node at each report. With 20 nodes and 5,000 tenants, in a debug build on two cores, first series waited 1 to 4.5 s, and once got 503 for 10 s.

**Fix.** For each answer, the dealer added up every writer's use of every quota. It now keeps running sums. An answer for 1,000 tenants among 100 writers takes 0.2 ms, where it took 7.8.

**Test.** `an_answer_for_many_tenants_takes_no_longer_among_many_writers` failed before.

**Still open.** Each message still has an entry for every tenant, as `known_issue_a_round_without_news_costs_nothing_for_each_tenant` shows. A standing share for all quotas that an answer leaves out would end that, but has not been tried.
These runs had 20 nodes on three cores of a busy machine, so they prove no cure. The slowest write is of 50 more tenants' first series.

| Build | Tenants | First writes that failed | Slowest write | The dealer's node at rest |
| --- | --- | --- | --- | --- |
| Release, before | 5,000 | 72 | 3.0 s | 0.48 cores |
| Test, after | 5,000 | 3 | 3.7 s | 0.61 cores |
| Test, after | 5,000 | 0 | 1.6 s | 0.62 cores |
| Test, after | 50 | 0 | 1.2 s | 0.07 cores |
