# A taker's table can be begun anew just before it has loaded (open)

**Found by** the simulation, in about one seed of a hundred: six of eight nodes stop at once, and each table takes 16 s of its taker's link to load.

**How it showed.** A taker's load started over when it was almost done, while another of that node's tables was loaded again too. They shared the link, the handoff ran out its 45 s, and the database was taken by force.
That opening took 3 s more. No record was lost, and no client got an error.

**Cause,** inferred from the times of the loads and not confirmed. A follower that meets a flush which it cannot repeat opens its table anew (`Step::Reopen` in `follow/refill.rs`), and drops one that is still loading.

**Test.** `recovery::most_nodes_leave_at_once_at_the_pace_of_their_new_owners_with_no_wait_over_2_s` then counts five handoffs for six. Seed 6 shows it at b79a8ef2. Any change to the simulation's draws moves the seed, and `TREERING_SHIFT` tries others.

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
