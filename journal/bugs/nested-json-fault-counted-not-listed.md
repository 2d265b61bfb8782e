# A fault in a nested object was listed, but not counted

**Found by** the outside test of lines.

**How it showed.** Of lines such as `{"stats": {"loss": NaN}}` under `| json | __error__=""`, 60 were listed and 100 counted.

**Cause.** A grouped query passed over objects from which it wanted no label, by pairing brackets.

**Fix.** Every object is entered.

**Test.** `a_fault_in_an_object_that_nobody_reads_counts_as_it_lists`, which failed before.

**Cost.** Counts over lines with large nested objects parse more. It was not timed.

**What would not do.** Entering them only when the query reads `__error__`. A fault also ends the parse, so a filter on any later field differed too.
