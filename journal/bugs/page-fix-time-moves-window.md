# "Fix time" moved the window

**Found by** the outside test of the page.

**How it showed.** 200 s after a graph was drawn, the button kept the five minutes that ended at the click.

**Cause.** It worked the range out again from the clock.

**Fix.** The explorer remembers the time that its last query covered, and the button keeps that.

**Test.** "fixing the time keeps the window on screen" in `web/test/details.js`, which fails on d01889f.
