# The labels that `info()` adds were not counted

**Found by** the outside test of memory.

**How it showed.** `count(info(requests))` over 300,000 series, whose `target_info` had a command line of 6 kB, took four times `--query-memory`. It got 503 on an idle node at every try.

**Cause.** Each result was charged for its values, and not for its new labels. So were those of `histogram_quantiles`.

**Fix.** Both charge the whole series, and the query gets 422.

**Test.** `the_labels_that_info_adds_count_against_its_query`.

**Cost.** Such a query that used to fit the node, but not `--query-memory`, is now refused.
