# A writer acknowledges into the place of a lost seal (open)

**Found by** the outside test of the archive and of repairs.

**How it showed.** An owner was paused and replaced, and the store lost the seals of its log. It woke, stored its next slot and acknowledged it. No query showed those lines, and `fsck` passed.

**Cause.** The seal is the only thing that a writer meets between a pause and its next acknowledgment.

**Fix.** None yet. A PUT can be held up for any time, so only a read after each slot is stored would close this without a clock. That adds up to 200 ms to an acknowledgment whose p99 is 461 of the 500 allowed.

**Test.** `sim::fencing::known_issue_a_writer_that_wakes_after_its_seals_were_lost_acknowledges_nothing` is expected to fail.

**Cost.** None.

## An attempt

A sealer also wrote a mark outside the log's folder. A writer whose last slot was over a second old read that mark, beside its PUT or after it. The test above then passed for every pause that the writer's clock counts, and so did the outside one, through eight pauses.
It cost one PUT for each seal, and at most about one GET a second for a quiet log.

It is not in, because `balance::half_of_twelve_writers_own_evenly_and_so_do_half_of_48_within_20_s` then ended with seven owners for six, and the cause was not found. The added requests shift every seed's random choices, so that may be a bug of the planner.

## A second attempt was undone

Commit 2616a6ed kept a mark apart from the log, and read it beside each slot's PUT. Its script, test and model passed. But each acknowledgment then waited for a GET, and the outside test of the fix found two stalls that take only an ordinary fault:

- Three unanswered GETs held the whole log until a timeout. With a tenth of requests unanswered, that showed within 90 s.
- With 60% of GETs throttled, writes took 2 to 4 s where they had taken 0.3, and up to a third got 503.

Eight simulations also failed in the one whole run that had it, beside [other changes](simulation-ran-off-the-defaults.md). The next attempt must hedge that GET as a slot's PUT is hedged.
The deletion of [a replaced owner's files](paused-owner-stores-deleted-lines.md), 14c8c024, was undone with it.
