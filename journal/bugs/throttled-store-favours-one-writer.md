# A store that takes one PUT a tick gives them all to one writer (open)

**Found by** the simulation, with the product's tick and other seeds.

**How it shows.** Four writers want 20 PUTs a second, and the store takes five. In six seeds, the p99 of writes was 11 to 27 s, and 1.9 to 2.5 times the usual bytes were sent. The test allows 10 s and twice. Nothing is lost.

**Cause.** The store has room for one PUT at each tick, and the same writer comes first each time. Its slots are never refused, so it never slows down. At 4.9 a second, the p99 was under 10 s in all of 12 seeds.

**Tried,** over eight seeds each: a slower return to the usual tick, and shorter or longer pauses between retries. About half of the seeds or more failed with each. Two more changes failed on the first seed: letting a throttled log tick ahead of the others (a p99 of 31 s, and 2.7 times the bytes), and counting a writer's other refused PUTs against its tick (18 s, and 2.3 times).

**Tests.** `known_issue_so_does_one_that_takes_one_put_a_tick` is expected to fail. `a_store_that_throttles_…` keeps its case of 275 ms and five PUTs, which is a third of those wanted. It now also runs at 200 ms with a third.
Both passed 12 other seeds, but their bytes came to within 2% of the limit.

**A second reading.** The limits and seed are unchanged, and the case of 275 ms is the one that the test was written with. But on the product's tick the passing test is looser, with 6.7 PUTs a second for five.
The old test was not wrong there: it shows this bug, and the expected failure keeps that case.
