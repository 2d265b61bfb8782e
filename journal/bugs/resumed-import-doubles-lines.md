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

## The first fix lost twins, and read too much

**Found by** the outside test of the fixes to writes, as `import-loses-twins-that-target-has-in-part` and `import-reads-all-of-its-target`.

**How it showed.** The source had three copies of each line, and the target one. Imports ended with "All lines are stored", and left two. In the other case, 120,000 lines of another service in one second of the target stopped an import of two lines.

**Cause.** Only the missing twins were sent. The node numbered them from zero, and took the first for the copy that it had. And the target was asked for all of its streams.

**Fix.** Twins of a line that the target has go in a request of their own, with an `Idempotency-Key` made from the number that it has. A key does not help lines from before the identity switch,
so the import counts them again, and sends as many more as the node dropped. It gives up once the node drops more than it has, as it does for copies with one position, which are one line. The target is asked only for the page's services.
Sending all twins, as for spans, would double those of whole seconds.

**Tests.** `twins_of_which_the_target_has_some_are_made_up_to_their_number` and `a_crowded_second_of_another_service_in_the_target_stops_no_import` failed before. Lines from before the identity switch were only reasoned about.

**Cost.** At least one more write and query for a page with such twins, and a query for each 32 services of a page. That was not measured. A page with a stream that has no `service_name` still reads all of the target's streams.
