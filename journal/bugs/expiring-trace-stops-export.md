# A trace that expired stopped an export or import

**Found by** the outside test of the operator's tools.

**How it showed.** With `--start` at the edge of the retention, three exports of three and one import stopped with "404 trace not found". No file was finished, and each rerun failed alike.

**Cause.** A copy lists a window's ids and then fetches each trace. It took the 404 for one that had expired in between as fatal. A deletion would do the same. Lines and samples are not fetched by id, so they have no such gap.

**Fix.** After a window with such a trace, the copy lists the window again, in the source or the target. A trace that is no longer listed is left out. One that is still listed fails the run by name, since skipping every 404 would hide a damaged index.

**Test.** `a_trace_that_goes_after_its_listing_stops_no_copy` failed without the fix. `but_one_that_is_still_listed_is_named` guards the other case. Both use a mock source, and neither has a target.

**Cost.** One more listing of such a window.
