# A follower sometimes starts its load over

**Status: open.** It costs time, and loses nothing.

**Found by** the simulation. `most_nodes_leave_at_once_at_the_pace_of_their_new_owners_with_no_wait_over_2_s` failed on seed 6 at b79a8ef2, and on one of 100 seeds of a later commit.
In that one's trace, a table was begun anew just before its 16 s load ended, and the handoff ran out its 45 s.

**What is known.** At 704283ce, seeds 0 to 119 all pass. But in 67 of them `Replay::adopt` reopened a table of samples while its follower was still loading, 98 times in all.

| Times | The follower had heard of a freeze | It had just listed the log |
| --- | --- | --- |
| 46 | No | No |
| 35 | No | Yes |
| 15 | Yes | Yes |
| 2 | Yes | No |

A table can pass a flush only if it knows the owner's freeze, and has surely missed no slot. A follower reads the *newest* manifest, which may have a flush that no announcement has yet told it of.
That is the likely cause of the first two rows, and is inferred from the positions. How far each load had come was not recorded.

The test flushes every 3 s, and its flushes take about as long as a manifest's read. Real ones come minutes apart, so the race should be much rarer.

**What would mend it.** A manifest with a flush that is not yet announced should wait for that announcement, or carry the freeze's notes. That changes when a follower may show its tables, so it needs the model of fresh reads first.
