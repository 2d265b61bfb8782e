# Many tenants' queries wait beside idle cores

**Found by** an outside test, after a run at full size with 1,000 tenants had failed a third of its queries with a quarter of the time idle.

**How it showed.** Two nodes of four cores were offered 1,300 queries a second. One tenant got them all. A thousand tenants got 73 answers a second, in a mean of 3.1 s, and the fuller node had 1.8 cores idle.

**Cause.** Room grew only with what one tenant's shape had finished in the last 200 ms, which for most small tenants is nothing. So they shared a fixed count, and every burst made a line.
There was a line for each tenant and shape, and each grant, each end of a poll and each reply walked them all under the budget's one lock. A longer line then served fewer.
New queries passed a backlog only within their own line, so across tenants the oldest went first, and all were late.

**Fix.** [One index of waiters](../one-index-of-waiters.md). Brief queries count by the pace of their tenant and of the node, and the late ones of all tenants get only the room that the others leave.

**Test.** `room::tests::serving_a_query_is_no_more_work_beside_a_long_line` counts the looks at a group's counts. The former room took 60 beside 5 waiters, and 19,944 beside 5,000.
`simulation::nor_does_the_backlog_of_a_thousand_tenants` had 1.5 times the excess late. The outside test now gets 1,297 answers a second, in 0.13 s.

**Cost.** A sudden burst of dear queries that are all unlike may get in up to twice what the node finished in the last 200 ms, where it was 40 on four cores. They count in full once they have used 4 ms, so a lasting flood gains nothing.
