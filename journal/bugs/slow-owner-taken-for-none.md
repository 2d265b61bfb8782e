# `accept-loss` discarded records that a slow owner still served

**Found by** an outside test of [the cure for a lost base](lost-base-has-no-cure.md).

**How it showed.** Both copies of a base were lost under a running owner, whose PUTs then got 503 for 12 s. `accept-loss` gave up all 325 lines, where it should give up nothing.

**Cause.** The command gives the owner 10 s to write its lists anew. An owner that cannot open the database never answers, so a time-out was taken for that. A lost manifest and spare took the same path.

**Fix.** After a failure the command asks whether the owner has the database open. If so it gives up nothing, and says to try again.

**Test.** `sim::bases::nor_while_that_owner_is_slow_to_write_it` failed before, and has both objects.

**Cost.** One more call.

**Rejected.** Failing at every time-out would leave no cure for a woken database that cannot open.

**Limits.** An owner that answers nothing is fenced, as one that has died. An owner of 0.3.0 cannot write its lists anew, so restore a copy of the base, or lose that signal.
