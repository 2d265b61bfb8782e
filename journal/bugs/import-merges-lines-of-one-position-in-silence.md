# An import counted once two lines that its source kept apart

**Found by** reading the [fix of lines with U+FFFD](import-merges-positioned-lines.md).

**How it showed.** Two lines had one time, text and position, other observed times, and a value that was a number in one and a text in the other. The target kept one, and the import said that all were stored.

**Cause.** A query does not show a value's type, so the target saw a file that was read twice. The import did not count again a line that had no exact twin.

**Fix.** It counts again all lines that differ only in their observed times, and fails by name if the target lacks any. It cannot send what no query shows.

**Test.** `import_after_move::lines_that_the_source_kept_apart_by_a_values_type_are_stored_or_named` failed before.

**Cost.** One more query of the target for a page that has such lines. A Loki that holds a file which was read twice now makes the import name those lines too.
