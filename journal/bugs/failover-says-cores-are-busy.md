# In a failover, an idle heir refused samples because its cores were busy

**Found by** the outside test of the core. 0.3.0 has it too.

**How it showed.** A writer was killed, and its heir took over 750 ms to open a database. Some small remote writes got 503 with `a writer's cores are busy`, if others beside them brought a new series.

**Cause.** A writer goes on with the pieces of a joined part that lack no labels. It timed their wait for a core from the message's arrival, which took in the wait for the opening.

**Fix.** That wait is timed from when it goes on.

**Test.** `sim::openings::the_wait_for_an_opening_is_not_taken_for_a_want_of_cores` failed before.

**Cost.** None.
