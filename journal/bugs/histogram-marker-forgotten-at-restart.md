# A restart forgot that a native histogram had ended

**Found by** an outside test of relabelling across restarts.

**How it showed.** A tenant dropped `pod`. One pod's histogram ended with a stale marker, and the node was restarted. The next pod's counter was stored, and its histogram got 400 as a `collision` for five minutes.

**Cause.** An opening kept each series' last value only if it was a float. The check for collisions takes a series that the opening has met to be fully known, so it never asked the files.

**Fix.** The opening keeps a histogram's stale marker too, as a table does while it runs.

**Test.** `a_stale_histogram_makes_room_for_another_source` now runs after a flush, a replay and a reopening too.

**Cost.** One comparison for each histogram series at an opening.
