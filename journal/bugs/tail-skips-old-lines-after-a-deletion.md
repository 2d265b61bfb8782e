# After a deletion, a tail passed over old late lines in silence

**Found by** the outside test of the fixes of queries, as a new input for [an earlier one](tail-skips-lines-after-a-deletion.md).

**How it showed.** Lines over 5 minutes old were deleted, and late ones of those seconds arrived. 15 of 40 were neither sent nor named.

**Cause.** Such a second was named as dropped only if its count had risen.

**Fix.** After a deletion it is named if its count has changed and it still has lines.

**Test.** `policy::and_names_those_that_are_too_old_to_send`.

**Cost.** A second that only lost some of its lines is named too. One that gains just as many as it lost, between two counts, [cannot be told](tail-ignores-old-lines.md).
