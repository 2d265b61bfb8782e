# One group with 200,000 selectors blocked every tenant's rules for minutes

**Found by** an outside test of 0.6.0.

**How it showed.** Another tenant's POST of one rule got no answer in 45 s.

**Cause.** Repeats were dropped by comparing all pairs, before anything was counted. That held the node's one turn for YAML, and went on after its client had left. A file of many rules with costly patterns could hold the turn in the same way.

**Fix.** Selectors are counted as they are parsed, and repeats are found by hash. A file's rules are checked 20 ms at a time, each time in line for the turn, and no more once its client has left.

**Test.** `teams::a_group_whose_selectors_are_past_a_limit_is_refused` and `a_file_of_slow_patterns_keeps_no_other_waiting`.

**Cost.** None was measured.
