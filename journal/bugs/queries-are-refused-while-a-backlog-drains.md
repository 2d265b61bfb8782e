# Queries get 503 while a backlog drains

**Found by** an outside test at full size, which split the cluster for 20 s.

**How it showed.** 97% of the run's 9,690 failed queries ended after the split had healed. The nodes then answered 1,500 to 1,700 queries a second, against the usual 1,080, and refused 900.

**Cause.** Once queries had kept becoming late for 30 s, queriers and workers refused every backlog after half a second. Clients that work off their own backlog keep queries becoming late, so the timer ran out just when the cluster had recovered.
A node that held half of its memory for queries did the same at once, even if one large query held it and the backlog next to nothing.

**Fix.** A late query delays no other, so refusing it gains only its memory. It is now refused only when the backlog has used its part of that, or after 20 s. The state of an overload, five constants and the workers' own refusals are gone.

**Test.** Each overload of `admission/simulation.rs` must end with no refusal. The first had 2,171. `patience::tests` has the bound of memory.

**Cost.** In an overload that lasts, the excess gets its 503 after 20 s and not after half a second, or its client leaves first. That leaves a backlog when the load falls, whose clients may still time out. New queries pass it.
