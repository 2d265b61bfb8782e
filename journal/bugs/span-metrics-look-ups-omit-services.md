# Look-ups of span metrics read only 5 minutes

**Found by** the outside test of lines.

**How it showed.** A service whose spans were 10 minutes old was missing from an hour's label values, with 200.

**Cause.** A look-up was given one window at the end of its range, to keep it cheap.

**Fix.** It reads its whole range.

**Test.** `look_ups_cover_their_whole_range`, which failed before.

**Cost.** A look-up with no `start` reads all retained spans, and may time out where it used to answer in part.
