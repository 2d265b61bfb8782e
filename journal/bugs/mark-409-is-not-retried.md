# A 409 left a seal without its mark

**Found by** the outside test of [the mark](lost-seal-loses-acknowledged-lines.md).

**How it showed.** The mark's PUT got one 409, and the store then lost the seals. The woken writer acknowledged 8 lines that no query showed.

**Cause.** The mark is offered as a seal is, with no read back, and a 409 passed for an object that exists. Only seals are listed afterwards.

**Fix.** An offer that gets `ConditionalRequestConflict` is made again.

**Test.** `bucket::errors::an_offer_that_races_another_write_is_made_again`.

**Cost.** A round trip in a takeover whose PUTs race.
