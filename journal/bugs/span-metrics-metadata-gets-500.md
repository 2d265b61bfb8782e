# Span metrics answered 500 for metadata and exemplars

**Found by** the outside test of queries.

**How it showed.** Both requests of a Grafana data source failed with "cannot decode".

**Cause.** They are tasks about lines, and were decoded as PromQL's.

**Fix.** They get empty answers.

**Test.** `there_are_no_metadata_and_no_exemplars`, which failed before.

**Cost.** None.
