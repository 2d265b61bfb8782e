# Logs lengthened their ticks until over 1% of writes were late

**Found by.** The simulation, once other fixes had shifted its random stream.

**How it showed.** `the_tick_shortens_while_writes_are_late_and_only_so_far_and_so_long` gave a p99 of 491 ms, against its limit of 490.

**Causes.** A log tried a longer tick while up to 2% of writes would then be late, which is more than the 99th percentile has room for. With that at 1%,
two seeds of 24 still failed, with 490 and 494 ms. A log also took up the longest tick of any other. So one writer that was slow to shorten drew all the
rest back to the tick that they had just left, and about 5% of writes were late for the next 4 s.

**Fix.** It tries only up to 1%. For 30 s it takes up no tick under which writes were late, unless the store has become quicker by two steps.

**Test.** The same, unchanged. Seeds 0 to 23 now give 466 to 483 ms. A commit always gives one result, but any change to the order of requests draws anew.

**Cost.** While the store is slow, 5.2 to 5.6 slots a second in those seeds, where they had 5.1 to 5.8. Their mean rose by about 3%.

**What did not work.** Avoiding the tick for all 30 s. After the store had recovered, one seed still wrote 4.19 slots a second, of 4.2 allowed.
