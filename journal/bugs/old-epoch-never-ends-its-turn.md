# An old epoch of several ranges never ended its turn

**Found by** the outside test of [the turns that large old epochs take](late-write-wakes-too-much.md), with no fault.

**How it shows.** A writer is near its limit of series. An old epoch of two ranges, which woke at different times, keeps getting late samples. A sample for an older
epoch got 503 for all of 280 s, which is over seven turns, against 108 s in the control. Nothing is lost.

**Cause.** Turns end for each database. The coordinator passes over a waiter that does not fit, and lets a range back in while its sibling is open, so the epoch is
never wholly dormant.

Small databases had the same effect on a waiter that needed all others dormant. They were made to end their turns, and woke again a second later.

**Fix.** The smallest old databases, up to an eighth of what the live ones leave free, are *light*. While an overdue waiter does not fit, only light ones wake
ahead of it. It wakes once no others are open. Heartbeats' replies name the light ones, which no longer end their turns.

**Tests,** in `sim::turns`. `an_epoch_whose_ranges_woke_at_different_times_ends_its_turn` and `small_databases_take_writes_while_large_ones_take_turns` failed before. So did
`every_waiter_gets_its_turn_in_any_mix`, which draws sizes, ranges, trickles, a restart and a stuck database from a seed, and bounds every wait.

**Cost.** A database of middling size that would fit waits behind an overdue one that does not. A large epoch can be open beside that eighth.
