# A group with many selectors took any memory before it was refused

**Found by** an outside test of 0.6.0.

**How it showed.** A body of 100 KB with 2,500 patterns took a node past 2 GiB.

**Cause.** Every selector was compiled, and only then counted.

**Fix.** `Selectors::new` takes them uncompiled, counts them, and then compiles one at a time up to a limit. See [a team's world](../a-teams-world.md#selectors).

**Test.** `selectors_are_counted_before_they_are_compiled` in the core, and `teams::a_group_whose_selectors_are_past_a_limit_is_refused`.

**Cost.** None. The request is refused within a second, at 85 MiB.
