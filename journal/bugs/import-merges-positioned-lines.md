# An import merged lines of one position in silence

**Found by** the outside test of clients.

**How it showed.** Lines with one time and position differed only in bytes that are not UTF-8. The target had 10 of 20, and the import said that all were stored.

**Cause.** A query shows both with U+FFFD, and a node keeps one of identical lines with a position. The import did not count them again, or gave up without a word.

**Fix.** It counts twins that have metadata again after sending them. It names those that the target lacks, copies the rest, and fails. The bytes that told them apart are not stored, so it cannot send them.

**Test.** `an_import_fails_by_name_if_it_cannot_keep_such_lines_apart` failed before.

**Cost.** One more query of the target for a page that has such twins.

**The outside test of this fix** gave each line its own observed time, which a node ignores beside a position, and the merge was silent again. Lines with one time and one text with U+FFFD are now counted again too.
Others that differ only so are a file that was read twice, and rightly count once. `even_if_they_were_observed_at_different_times` failed before.

**Not traced.** In one of that test's 200 random imports, a twin of plain text with a bare `offset` was lost in silence. A simpler form of the case passed.
