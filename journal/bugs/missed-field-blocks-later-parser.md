# A field that one parser missed could not be set by the next

**Found by** the outside test of clients.

**How it showed.** `| json status="status" | logfmt | status="500"` left out lines that begin with `[`. An earlier test had seen it once.

**Cause.** A parser that is asked for a field and lacks it sets the label to the empty value. The next took that for another key's value, and named its own `status_extracted`.

**Fix.** Such a label is marked as missing, and a later parser replaces it.

**Test.** `a_field_that_one_parser_missed_is_found_by_the_next`, which failed before.

**Cost.** None.
