# `patterns` gets 422 for lines that differ in a word

**Found by** the outside test of queries.

**How it showed.** 20,000 lines with one pattern needed over 204 MiB in steps of 2 s.

**Cause.** Each outline gets a full column of steps before outlines are joined.

**Still open.** `known_issue_patterns_need_no_column_for_each_variant` shows it. No fix has been tried. One round could find the outlines, and a second count by the joined ones.
