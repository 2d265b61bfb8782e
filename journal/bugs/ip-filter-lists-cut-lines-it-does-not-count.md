# An `ip` filter listed cut lines that it did not count

**Found by** the outside test of clients.

**How it showed.** 10 lines were listed, and 5 counted.

**Cause.** The filter passes a line that has an error, but did not declare that it reads `__error__`. So a count's parser stopped at the address, before the fault.

**Fix.** It is declared.

**Test.** `an_ip_filter_counts_the_cut_lines_that_it_lists`, which failed before.

**Cost.** Such counts parse whole lines.
