# A node that came back loaded old limits over later ones

**Found by.** An outside test of 0.6.0.

**How it showed.** A file with a mistaken `drop_lines` took effect, and its node was cut off before it learnt that. The operator loaded a corrected file elsewhere. The node came back, and the mistake was in force again: 100 of 100 lines got 204 and were dropped.

**Cause.** A node knows that its change was made only if the map names that very policy. Otherwise it edits the newest one again, and a load of limits left no trace by which to tell.
[Settings had the same bug](resent-shortening-undoes-raise.md), and its cure was not carried over.

**Fix.** The policy has the version of the last load. A load names the version on which it was given, and fails if there has been a load since, unless it would change nothing.
A deletion has an id of its own, and the other edits only raise a version, so making one again undoes nothing. The start of an import can be made again, and then displaces a later run of those times. That run fails by name, and loses nothing.

**Test.** `policy::limits_that_are_held_up_undo_no_later_ones_even_if_those_change_nothing` and `of_loads_at_once_those_succeed_whose_limits_are_in_force`, in the simulation. Both failed before.

**Cost.** Of two different files that are loaded at once, one is refused and must be given again.

**Not chosen.** Letting the file that was given later win needs a clock: the two can be half a second apart, and the store's clock is known only to a second.
