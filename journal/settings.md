# Settings that no fault can change

**Problem.** Retention and max-future followed most *current* members. Pausing two of three nodes for 12 s made the third one's flags
a majority for good, and records expired. Meanwhile a deliberate change did not work: going from 400 days to 7 took 393 days, and a
raise admitted no older record.

| Option | Why not, or why |
| --- | --- |
| Flags only found a cluster, and a command does the rest | Simplest, but an operator who raises the flag, as the manual said to, would silently lose data |
| All members must agree | A fault shrinks "all" just the same |
| **Most of an electorate that the map remembers** | Built. It shrinks only after 10 minutes in which no member's flags dissent, so the odd node alone never outlasts it |

Flags never shorten the retention, even when unanimous, since one edit of a shared manifest is unanimous. A value wins once, or every
restart would undo a command. A new cluster votes only when its nodes have gathered, or the first to be elected would found it alone.

**Shortening.** The floor is slow so that a wrong clock deletes nothing. A command carries the date that the operator agreed to, and the
floor jumps to the earliest of that, the store's clock and most members'. The test for it found an old fault: a store whose clock was a
year ahead pulled cluster time, and so the floor, 2 minutes past the members'. The floor now follows the members then.

**Raising.** The floor falls, which the invariants had ruled out. The horizon's model shows the one danger: the oldest epoch takes over the
times of an expired one while a writer with an old map still accepts records for that. So it waits 2 minutes after an expiry. Records
that had expired but were not yet deleted show again. Hiding them would need a list of gaps on every read, for no user's gain.

The votes were later [replaced](settings-by-command.md).
