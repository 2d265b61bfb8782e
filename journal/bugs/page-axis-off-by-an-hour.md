# The UTC axis followed the browser's change of clocks

**Found by** the outside test of the page.

**How it showed.** In a browser set to New York, some labels for 2026-11-01, 02:00 to 14:00 UTC, were an hour off.

**Cause.** uPlot imitates a zone with a local `Date` that has been shifted, which goes wrong where the local clocks change.

**Fix.** The axis is a plain scale of seconds, with ticks at multiples of an interval and labels from `toISOString`. All browser tests now
run in New York's zone.

**Test.** "the axis is in UTC while the browser's clocks change" in `web/test/details.js`, which fails on d01889f.
