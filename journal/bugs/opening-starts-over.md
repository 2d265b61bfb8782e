# On a slow link an opening started over for minutes

**Found by** the outside test under stress (`opening_starts_over`).

**How it showed.** A restarted node that needed 28 MB over 5 MB/s took 241 s and 1.1 GB to open its database, and logged nothing.

**Cause.** [Copies and fixed limits](log-uploads-never-finish.md). Three copies of each GET were cut off at 10 s. A file's read is given
up at a failure 5 s after its start, so the first cut ended it, and the table was opened again from nothing.

**Fix.** The same. A read's 5 s now count from the last progress before its first failure, so a long one whose connection breaks is tried
again. An opening that starts over says why in the log.

**Result.** The script's first write is acknowledged after 6 s, with 28 MB downloaded.

**Tests.** `transfers_that_fill_a_link_cross_it_once` and `a_long_read_that_breaks_is_tried_again`. Both fail without the fix.

**Cost.** A query on a slow link now waits for its reads until its own deadline, where it failed after 10 s.

**A read that only fails.** After 5 s of that, the table was still opened again from the start. Now an opening's reads are tried again one by one, for as
long as it takes, and it says every 10 s that it is slow (`Files::insisting`). The retry sits above the check for a file that is cut short. In the store's
client it would have asked for a range past the end for ever. `an_opening_keeps_what_it_has_read_while_one_file_cannot_be` fails without it. A query that
shares such a read waits until its own deadline.
