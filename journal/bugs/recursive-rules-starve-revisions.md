# Rules that read themselves were revised for ever

**Found by** the outside test of rules. 0.5.0 passes, since it [revised no such rule](hours-late-records-revise-nothing.md).

**How it showed.** A 5 s group had ten running totals and a plain sum. One sender was 60 s late, once. Seven minutes later the sum still lacked its records.

**Cause.** A round made one write for each time of each total, about two a second. Passes added two wrong samples a second, which joined the same round. So it never ended, and no later rule got a turn.

**Fix.** Such rules are revised together, as a pass evaluates them, and a change calls only for the rules that read it. Outside an outage they go after the others, and hold up no new round.

**Test.** `many_recursive_rules_catch_up_and_keep_back_no_other_revision`.

**Cost.** A round's turn can be eight queries. A plain rule that reads a running total is revised a round later. Totals whose pass takes over about half their interval still never catch up.
