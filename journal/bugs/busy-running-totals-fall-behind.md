# Running totals that take their whole interval were revised ever later

**Found by** the outside test of the fixes of rules, as a lead.

**How it showed.** A 1 s group had a chain of four rules, two of them running totals. Its sender was always 20 s late, and the store took 20 to 200 ms.
After 334 s, the oldest wrong sample was 302 s old and still ageing. Groups of 5 s and 15 s stayed within 41 s.

**Cause.** Each link of the chain waits for a write, so a pass takes the whole second. A total is revised one time and one write after another, between passes, and never reaches the present.
While it has missed times it also holds up the next round, and so the revisions of its group's plain rules.

**An attempt that was undone** let plain rules go first while a total revises its past. After the test's 480 s, a plain rule then had its first 459 samples right instead of 49.
But the plain rules took every turn, and the total had recorded 2 times instead of 222.

**Fix.** A total is [evaluated for many times before one write](../unstored-samples.md), and takes turns with the plain rules.

**Tests.** `running_totals_whose_passes_fill_their_interval_keep_up_with_a_late_sender` and `random_lateness_and_failing_writes_leave_every_time_of_a_ring_right` failed before. The second has passed on 136 seeds.
