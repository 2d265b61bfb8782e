# An import merged lines of one position in silence

**Found by** the outside test of clients.

**How it showed.** Lines with one time and position differed only in bytes that are not UTF-8. The target had 10 of 20, and the import said that all were stored.

**Cause.** A query shows both with U+FFFD, and a node keeps one of identical lines with a position. The import did not count them again, or gave up without a word.

**Fix.** It counts twins that have metadata again after sending them. It names those that the target lacks, copies the rest, and fails. The bytes that told them apart are not stored, so it cannot send them.

**Test.** `an_import_fails_by_name_if_it_cannot_keep_such_lines_apart`. The outside script failed before the fix.

**Cost.** One more query of the target for a page that has such twins.
