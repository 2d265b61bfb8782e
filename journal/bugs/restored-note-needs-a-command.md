# A restored note of a log's end still needed `accept-loss`

**Found by** the simulation of random damage, in 5 of 401 seeds. Its usual 20 seeds passed or failed as other changes shifted their draws.

**How it showed.** A note under `ends/` was cut short, its writer died, and the note was put back. Queries went on failing, though restoring an object is promised to restore every answer.

**Cause.** A damaged note leaves the same gap as a log that has lost its end, which only a command closes.

**Fix.** The gap closes if the note was its cause, is sound again, and neither it nor a listing shows a later slot. An owner that had met the sound note would have made no gap.

**Tests.** `sim::gaps::a_note_that_is_put_back_restores_every_answer` replaces a test which required that failure. `but_not_if_it_shows_that_slots_are_lost` holds the limit. All 401 seeds now pass.

**Cost.** If the slots after the note are lost too, and the note is restored well before them, that is [the loss that goes unnoticed](last-slot-lost-unnoticed.md), as it is when the note stays sound.

`a_refused_accept_loss_closes_no_gap_…` also failed when draws shifted, by its own fault. It took the note to be at least two slots behind, and otherwise gave up a slot that was really lost. It now restores up to the noted slot, for six seeds.
