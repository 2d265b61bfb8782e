# A second lost slot was never named

**Found by** the outside test of the operator's tools.

**How it showed.** Two slots of samples were lost, and the first was restored. Queries and `fsck` went on naming the first, and advised
giving it up.

**Cause.** A gap in samples takes in the rest of its log, and kept only its first cause. A later look only logged what it found, and
`fsck` printed the stored text.

**Fix.** A look that stops at another slot commits that slot's name and cause to the gap. `fsck` reads every slot of a gap, and names
all that are lost. Giving up the second keeps the first.

**Test.** `sim::gaps::a_second_lost_slot_is_named_and_given_up_without_the_first` fails without it.

**Cost.** One commit for each change of name, and a GET in `fsck` for each slot of a gap.
