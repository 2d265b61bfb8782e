# A filter on a stream's label found nothing once the lines were flushed

**Found by.** An outside test of 0.6.0.

**How it showed.** `| customfield_100234="gold"` gave 500 lines, and 0 after a flush. A deletion's dry run showed 0 lines where it took 500.

**Cause.** The search took its number from the label's name and value together. Of a stream's labels, the index of numbers has only the values.

**Fix.** The search takes a number from the value alone. Indexing names too would have left the stored files wrong.
The other index of labels, that of long ids, has names as well as values, and [the guard](../made-up-queries.md) tries such names.

**Test.** `indexes::a_made_up_query_gives_what_testing_each_line_gives_before_and_after_a_flush` failed at seed 25, and
`a_made_up_deletion_takes_the_lines_that_its_query_shows_and_its_dry_run_counts` at seed 58.

**Cost.** A filter on metadata whose name alone has a long number no longer uses that index. Blocks' own filters still apply.
