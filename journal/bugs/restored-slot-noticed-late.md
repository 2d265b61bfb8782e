# A restored slot was noticed later than the promised 160 s

**Found by** a reading of the code.

**How it showed.** In the simulation, a slot that came back just after a look still failed its queries when the time was up.

**Cause.** The pause between looks was itself 160 s, which left nothing for the look, the replay, or the reopening of a table of samples.

**Fix.** The pause grows to 80 s. A closed table looks for its files as often.

**Test.** `sim::gaps::a_slot_that_comes_back_just_after_a_look_is_noticed_within_160_s`, which failed before.

**Cost.** Twice the looks, and their lines in the log, while an object stays lost.
