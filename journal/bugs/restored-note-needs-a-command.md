# A restored note of a log's end still needs `accept-loss`

**Found by** the simulation of random damage, in 5 of 401 seeds. Its usual 20 seeds passed or failed as other changes shifted their draws.

**How it showed.** A note under `ends/` was cut short, its writer died, and the note was put back. Queries went on failing, though restoring an object is promised to restore every answer.

**Cause.** A damaged note leaves the same gap as a log that has lost its end, which only a command closes.

**An attempt was undone.** Commit 292981b9 closed the gap once a sound note showed no later slot, and all 401 seeds passed. But nothing tells a log's last note from an earlier one.
The outside test lost 10 s of slots too, and put back an older copy of the note. Queries then gave 1 line of 25, with no error.

**No reader can do better.** In one history a writer stores a slot, goes idle and dies, and its note is cut to its magic and put back. In the other it goes on to store more slots, which are lost, and that earlier note is put back.
The slots and notes are the same at each step, and only the first may be answered. A seal's recorded place does not tell them apart, since it is found after the damage. It would take a second copy of each note, and so twice their PUTs.

A second look found no way round that.

| Option | Verdict |
| --- | --- |
| Accept a note that begins with the damaged one's bytes | A note that is cut within its first 30 bytes has no slot number left |
| Write notes to two objects in turn, and ignore a damaged one | No more PUTs, but slots that are lost beside a damaged note would go unnoticed, where today they are named |
| Write each note twice | It cures one damaged copy, for 0.5 more PUTs a second, or $6.50 a month for each writer. With both damaged the same two histories return |

So [the manual](../../docs/repair.md#a-log-that-has-lost-its-end) states it.

**Tests.** In `sim::gaps`, `once_a_note_is_back_no_error_names_a_slot_that_never_was` has the first history, and `an_older_note_that_is_put_back_hides_no_lost_slot` the second. The simulation of random damage is looser for this one case: it now runs the command, requires that nothing is given up, and then audits as before.

`a_refused_accept_loss_closes_no_gap_…` also failed when draws shifted, by its own fault. It took the note to be at least two slots behind, and otherwise gave up a slot that was really lost. It now restores up to the noted slot, for six seeds.
