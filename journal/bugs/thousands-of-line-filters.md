# Thousands of line filters were one piece of work

**Found by.** Reading the code, in the outside test of limits and rights. It was not shown on a running node.

**Cause.** Storage was given every line filter, over 10,000 in a query of 128 KiB. It makes each search for a whole block, holds a byte for each
search and row, and gives way only between blocks.

**Fix.** Storage gets at most 256 searches. The other filters run line by line, where a query can be stopped.

**Test.** `storage_is_given_few_of_very_many_filters`, and `thousands_of_line_filters_all_apply` for the answers.

**Cost.** A filter with over 256 alternatives no longer skips blocks.
