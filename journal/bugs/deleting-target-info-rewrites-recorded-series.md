# Deleting `target_info` withdrew what a rule had recorded through `info()`

**Found by** the outside test of rules.

**How it showed.** All samples of a recorded `sum by (team) (info(raw))` went with the deletion.

**Cause.** What a rule reads was taken from the selectors in its text, and `info` with one argument has none.

**Fix.** That list includes `target_info`, wherever it is used.

**Test.** `so_do_those_that_took_labels_from_target_info`.

**Cost.** None.
