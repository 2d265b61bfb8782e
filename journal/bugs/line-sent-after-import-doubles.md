# A line counted again when its sender came after an import

**Found by** the outside test of the operator's tools.

**How it showed.** A sender wrote to two clusters, and was a little behind on the new one. An import copied its lines first, and all counted twice, even those with a position.

**Cause.** A line is known by what was sent. The import sent what a query shows: with the level and `service_name` that a gateway adds, with `_extracted` on clashing names, and with OTLP's names translated.

**Fix.** The import leaves out what the target would add anyway, and undoes the renaming, by the gateway's own code.

**Undone.** Lines with a position were also made to ignore spellings and types, which cured those of OTLP. The outside test of that read 1 of 3 lines that differed only so (`position-merges-types-and-spellings`), and a loss is worse than a double.

**Test.** `lines_count_once_if_their_sender_comes_after_the_import` failed before.

**Cost.** The import detects each line's level, which was not measured.

**That left** a line doubled if it has whole seconds or a key but no position, if translation changed its names, as with most of OTLP, or if its sender itself gave the level or service that would be added. A source does not say how such a line was sent. The test first had a line with such a level, which doubled. That case was right before this fix.
`known_issue_so_do_lines_of_whole_seconds` shows it. An origin for imported lines that matches every twin was weighed, but would drop the twins that the source did not have yet. An `--end` that the senders have passed avoids it.

The fix also [changed the levels of old lines](import-loses-levels-in-upgraded-bucket.md) at first.

`known_issue_a_line_with_its_own_level_counts_once_if_its_sender_comes_after_the_import` shows the case of the level. The source's files know who gave it, but no query shows that.
Taking a given level for a derived one was weighed. It would merge lines that differ only in that.

The undone change above was the one attempt, for OTLP. None was made for whole seconds, keys or a given level.

**Closed** by [a fence](../fenced-imports.md): the late sender is refused as `imported`. The three expected failures are ordinary tests in `repeated_imports`.
