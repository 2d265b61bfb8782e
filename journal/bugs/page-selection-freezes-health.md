# A selection froze the page's health cards

**Found by** the outside test of the page, in a browser.

**How it showed.** After a double click on a card, it said "Well" 25 s into an outage of the store.

**Cause.** A pane was not redrawn for as long as any of it was selected.

**Fix.** It is held for 8 s at most.

**Test.** `the_page_says_no_more_than_it_knows`, which failed before.

**Cost.** A selection must be copied within that time.
