# A condition of `drop` or `keep` changed its answer at a flush

**Found by** the outside test of lines.

**How it showed.** `| drop took="0" | unwrap took` kept all or none of the flushed lines of one template.

**Cause.** The labels that such conditions read were not declared. So the shortcut for numbers took `unwrap` for their only reader, and gave each row the fate of the first.

**Fix.** They are declared.

**Test.** `a_condition_of_drop_or_keep_sees_each_lines_own_number`, which failed before.

**Cost.** Such queries run their pipeline for each line.
