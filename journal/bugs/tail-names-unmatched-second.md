# A tail named a second as dropped although none of its lines matched

**Found by** a reading of the code.

**How it showed.** A tail had `| logfmt | n > 0`. A line with `n=0` came over 5 minutes late, into a second with another such line, and that second was named in `dropped_entries`.

**Cause.** A tail notices late lines by counts, which leave out every stage but leading line filters, and those too in its distant stretches.

**Fix.** Before it names a second, a tail runs its whole query on that second, and names it only if a line comes out.

**Test.** `a_second_is_named_as_dropped_only_if_one_of_its_lines_matches`, which failed before.

**Cost.** A read of the seconds that would be named. One is still named if an old line matches and the late one does not, since [they cannot be told apart](tail-ignores-old-lines.md).
