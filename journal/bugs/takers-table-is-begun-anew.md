# A follower loaded its series anew for a flush or a handoff

**Found by** the simulation, in about one seed of a hundred: a taker's load started over when it was almost done, and its handoff ran out its 45 s. Then by the logs of two runs at full size,
in which "a follower starts over" came 24 and 26 times, each within a second of a handoff. Those databases had no warm standby until it had loaded again. No record was lost.

A table of samples can pass a flush only if it has made the owner's freeze at the same place in the log. There were three ways to miss it.

| Cause | Fix |
| --- | --- |
| A follower read the newest manifest, which had a flush that no announcement had yet told it of | It leaves that manifest, and reads it again after the next announcement |
| The database changed hands during a flush. A taker that has made the freeze finishes that flush, but did not say so, and its followers had to assume that it had not | It announces the freeze that it has inherited. About one handoff in eleven had met a flush |
| The table had been idle, so another signal's flush moved its replay point after the freeze had named the old one | A freeze fits any replay point between its two ends |

The first was inferred from a count of reopenings, and the third showed only when a test of the first still failed.

**A risk that the model showed.** A taker reads announcements while its manifest may lack an earlier flush. It could then have taken a freeze after passing its place, and frozen too much. It now refuses such a freeze. No run had shown that.

**What is left.** Series are still loaded anew if a flush lands while a follower lists the log, which is in its first second, if two flushes end between two announcements, or if the new owner had not made the freeze.
The log line is "a replay loads its series anew".

**Tests.** The model `followed_freeze`, and the two tests after `followers::a_follower_loads_its_series_once_however_often_they_are_flushed` in the simulation.
