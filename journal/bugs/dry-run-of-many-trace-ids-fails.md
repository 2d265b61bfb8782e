# A dry run refused trace ids that its deletion took

**Found by** the outside test of the operator's tools.

**How it showed.** 422 from about 2,700 ids on, of the 10,000 that a deletion takes.

**Cause.** It put all ids in one query's text, which passed the limit on length.

**Fix.** It searches for 2,000 at a time.

**Test.** `a_dry_run_takes_as_many_trace_ids_as_the_deletion`.

**Cost.** Up to five searches.
