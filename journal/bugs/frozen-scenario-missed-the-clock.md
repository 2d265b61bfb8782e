# The `frozen` scenario did not freeze the protocol's clock

**Found by.** The outside test of the core.

**How it showed.** The scenario passed, while three bugs of frozen clocks showed from outside.

**Cause.** Its library replaced libc's `clock_gettime`. The protocol reads its clock through rustix, which calls the vDSO itself.

**Fix.** The library redirects the vDSO's function, which both use. Every second strike now freezes all nodes but one.

**Test.** On the release before, two minutes of it with seed 1 gave 9 stale answers, 4 that flickered, 20 wrong totals and 2 partial
look-ups.

**Cost.** The scenario needs x86-64.
