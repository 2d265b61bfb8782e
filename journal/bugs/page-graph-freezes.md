# A graph of nearly equal values froze the tab

**Found by** the outside test of the page.

**How it showed.** `1 - (time()%60 < bool 10) * vector(1) / 20000000` froze the tab for 6 s, and drew nothing.

**Cause.** The page left the value axis to uPlot, which finds ticks by adding an interval and rounding until it passes the top. Its rounding
takes long runs of nines or zeros for noise, so the likely end is that the sum stops moving.

**Fix.** `axes.js` counts the ticks out, and uPlot is given only heights from 0 to 1, so no value reaches its arithmetic. The legend reads
the values themselves.

**Test.** "values of any size and spread are drawn" in `web/test/details.js`, which fails on d01889f. It also draws ±1.7e308 and 5e-324.

Values that differ by less than 1e-14 of their size are drawn as level.

**The test failed now and then.** It counts the ticks of all graphs that a visit draws, and a visit draws two, a moment apart. Its steps of 12 s miss the wave from two seconds in twelve, so one graph
could be flat and the other not. Each query is now drawn at two fixed times, with the wave and without it, under the same bounds.
