# Trying a longer tick could make 2% of writes late

**Found by.** The simulation, once other fixes had shifted its random stream.

**How it showed.** `the_tick_shortens_while_writes_are_late_and_only_so_far_and_so_long` gave a p99 of 491 ms, against its limit of 490. So did one
other seed of twelve, and the rest gave 474 to 485.

**Cause.** A log tries a longer tick while up to 2% of writes would then be late. That is more than the 99th percentile has room for.

**Fix.** It tries only up to 1%.

**Test.** The same, unchanged, which now gives 474 ms. Seed 0, which the test does not run, still gives 491 ms, for a reason not found.

**Cost.** None in those twelve seeds: 5.1 to 5.6 slots a second, as before.
