# A test of the page failed now and then

**Found by** a whole run of the checks, on d3176e51.

**How it showed.** `in_an_incident_a_phone_shows_…` failed with "Element is not attached to the DOM".

**Cause.** The test's, not the page's. It found a cell in one turn of the browser and selected it in the next, and a redraw came between.

**A wrong guess.** The 8 s for which a selection holds a pane was blamed, before the end of the log had been read.

**Fix.** The tests find and select in one turn. They assert what they did before.
