# An import merged lines of one position in silence

**Found by** the outside test of clients.

**How it showed.** Lines with one time and position differed only in bytes that are not UTF-8. The target had 10 of 20, and the import said that all were stored.

**Cause.** A query shows both with U+FFFD, and a node keeps one of identical lines with a position. The import did not count them again, or gave up without a word.

**Fix.** It counts twins that have metadata again after sending them. It names those that the target lacks, copies the rest, and fails. The bytes that told them apart are not stored, so it cannot send them.

**Test.** `an_import_fails_by_name_if_it_cannot_keep_such_lines_apart` failed before.

**Cost.** One more query of the target for a page that has such twins.

**The outside test of this fix** gave each line its own observed time, which a node ignores beside a position, and the merge was silent again. Lines with one time and one text with U+FFFD are now counted again too.
Others that differ only so are a file that was read twice, and rightly count once. `even_if_they_were_observed_at_different_times` failed before.

## A twin with a bare `offset`

**How it showed.** In one of that test's 200 random imports, a twin of plain text was lost in silence.

**Cause.** The source had two lines of one request that differed only in their observed times, and the target had one. It took the other for that line read again, and the import did not count a line that had no exact twin.
The import also sent the first of several twins, whichever the target had. If they differed in their level, one doubled and the other was lost.

**Fix.** After a page is sent, such twins are counted together, and those that lack are sent with a key. The import passes over the twins whose whole metadata the target has.

**Tests.** `a_twin_with_a_bare_offset_is_not_taken_for_a_second_reading_of_the_one_that_is_held` and `of_twins_with_other_levels_the_one_that_is_lacking_is_copied` failed before. Of the 200 imports, 188 are now exact, and 12 name lines with U+FFFD.

**Cost.** One or two more queries of the target for a page that has such twins.

**Limit,** by reading. Lines with one time, text and true position that differ in their observed times count once without a word, even if the source kept them apart by a value's type or a name's spelling. A query shows them just as it shows a file that was read twice.
