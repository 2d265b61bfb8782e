# Anchored and smoothed increases of span metrics were too high

**Found by** the outside test of clients.

**How it showed.** For 30 spans, `anchored` gave 360 and `smoothed` 130.

**Cause.** Samples were made at the edges of the windows with their lookback margins, and not at those of the windows.

**Fix.** They are made at the windows' own edges.

**Test.** `anchored_and_smoothed_windows_count_only_their_own_spans`, which failed before.

**Cost.** None.
