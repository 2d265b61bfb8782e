# After a takeover, lines and spans wait seconds for a flush

**Found by** the stages of `scripts/fleet/scene.py`, on seven nodes of one core and 3 GiB.

**How it showed.** The standby opened its databases in 0.2 s. Samples went on, but for three seconds lines and spans waited 1 to 2 s in `table`, and every request of those needs that node.

**Cause.** A standby's tables are in the writer's second share of memory. At a takeover they move to the first, where lines and spans are refused at three quarters. A writer flushes early only from five eighths, so two writers' tables can pass that, with no new byte in memory.
My first guess was the lock of the backlog that is being unpacked. But that would have held the samples' turns too. A log line in the intake then named the budget.

**Fix.** At a takeover the limit for refusals rises by up to what was inherited. Early flushes still go by the usual limit, and the rise falls with what is held and never comes back. The process's headroom bounds it as before.

**Test.** `inherited_tables_hold_up_no_write_and_leave_no_room_behind_once_flushed` failed without it. It tests the budget, and not that a takeover tells it.

| A kill at `--writes 1.4`, one run a cell | Before | After |
| --- | --- | --- |
| After 50 s of load, two seeds: writes over 1 s | 421, 161 | 0, 0 |
| The longest write, s | 3.8, 2.1 | 0.94, 0.93 |
| Late queries in those 10 s, % | 9.5, 21 | 36, 27 |
| After 42 s with steal, one binary and three seeds: the longest write, s | 1.3, 0.93, 3.0 | 1.4, 1.5, 1.05 |
| Late writes in those 8 s, % | 9.7, 5.0, 16 | 18, 13, 8.9 |
| Late queries, % | 1.9, under 1, 30 | 58, 3.9, 39 |

The first three rows compare two builds, of which the older was slower in a cold start for an unknown reason. In the others the runs "after" also had [the further slots and the new order of series](../missed-ticks.md). No part waited for room in any of those six, so they do not test this fix.
**They show more late writes and queries after a kill in two seeds of three,** where the opening took about 400 ms against 240. Why was not traced.

**Cost.** A taker may hold up to three quarters of what it inherited beyond the usual point of refusal, until it has flushed. More queries were late in both pairs of the first rows.
