# Queries that shared work could wait until their time-out

**Found by.** The project's own `many_heavy_queries_and_clients_that_read_nothing_stay_within_the_memory`, once, on a busy machine.

**How it showed.** Of 64 clients, three that asked the same `count by (id)` got no answer in 90 s. Five more runs of the test passed.

**Cause.** Equal tasks, shared scans and shared GETs are each one future that every waiter polls. If it yields, the other waiters are woken
while it is still being polled, find it busy, and go back to sleep. The next poll is then left to the first waiter. If that query is refused
or its client leaves just then, nobody is woken again. This was read from `futures::Shared`. It fits the three equal queries, but the hang
was not caught again to prove it.

**Fix.** `Joint` wraps such work, and a waiter that leaves wakes the rest.

**Test.** `a_waiter_is_woken_when_the_one_that_took_its_wake_up_is_cancelled` plays that order on one thread.

**Cost.** One more allocation for each shared GET or task.

**What did not work.** The first guess was queries that pause for each other's memory across nodes, but such a pause ends after 5 s. Polling
once more on leaving has the same race.
