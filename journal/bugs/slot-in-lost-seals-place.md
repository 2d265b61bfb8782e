# A slot in a lost seal's place is replayed (open)

**Found by** the outside test of [the mark](lost-seal-loses-acknowledged-lines.md). The code before the mark replays it too.

**How it shows.** The store loses a log's seals. Its paused writer wakes and stores one more slot, which it does not acknowledge. If the successor dies before its first flush, the next owner replays that slot.
Its values then replace those that the successor acknowledged. Its new series take the ids of the successor's, whose samples go missing or show under other series.

**Cause.** Nothing but the seal records where a log ended. A gap's salvage also accepts a record that the replay refused as out of sequence.

**Fix.** None was tried, for lack of time. The successor could record the end in its first slot, or beside the mark before it acknowledges.

**Test.** `sim::lost_seals::known_issue_and_no_later_owner_replays_the_slot_that_it_stored` is expected to fail.
