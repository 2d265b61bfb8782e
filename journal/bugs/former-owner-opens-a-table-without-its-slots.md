# A former owner opened a table anew without the slots that follow its files

**Found by** the simulation of real tables, in one seed of 48, while swaps were being built. It was never released.

**How it showed.** After two swaps and a move, with flushes held up on both sides, an answer lacked an acknowledged line.

**Cause.** A follower opens its table of lines or spans anew after each flush, and gives it the slots that it has kept since that flush's freeze. It keeps them from the earliest freeze that its first announcement has under way.
That is true of a follower that has loaded the log. A former owner began with its own last announcement, and so counted on slots from before its release, which it had never kept.
When a flush that ended among those was committed, it opened a table that lacked the rest. It would have answered from that, and taken over with it.

**Fix.** A former owner's slots are kept from its release on. For a flush that ends earlier, it loads the database anew.

**Test.** `swaps::a_former_owner_opens_no_table_over_a_flush_whose_later_slots_it_never_kept`, which also shows wrong answers with the safeguard removed.

**Cost.** That loading, when a pair swaps back before a flush of lines or spans has ended, or an owner's commit lands and it never hears so.
