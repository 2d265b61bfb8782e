# An import that was resumed, or overlapped other writes, doubled lines

**Found by** the outside tests of the operator's tools.

**How it showed.** A source answered one page with 502, and later stopped. The resumed import left 15,720 lines for 12,000. With no failure at all, one late line at the source made a second run leave 24,001 for 12,001.
The manual also warned that records which were sent to both stores could count twice.

**Cause.** Each page was one push, and lines of whole seconds are known by their request. Anything that shifted the pages made them new. A line that was sent to both differs in any case, since the source has translated its names and added a level.

**Fix.** For each page, the import reads the same times from its target, and sends only the lines that it lacks. They are compared by stream, time, text and metadata apart from the level, and twins by their number. Spans are compared by id and times,
in the traces that both have. A reply that only names repeats no longer fails the import.

| Also weighed | Why not |
| --- | --- |
| Fixed batches | A late line, another `--start` or a default `--end` still shifts them |
| A header by which lines are known by content alone | It does nothing for lines that were sent to both |
| A position or a key from the importer | The first shows in the metadata, and neither finds what 0.5.0 imported |

**Tests.** Both in `e2e/repeated_imports.rs` failed before.

**Cost.** One more query for each page, and for each trace that both have. That was not measured. With a token that cannot read, the import says so and copies everything, as before.
Two sources' lines that agree in all of the above count once.
