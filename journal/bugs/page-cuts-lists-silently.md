# The page cut its lists of refusals and failed queries in silence

**Found by** the outside test of the page, in a browser.

**How it showed.** Twenty refusals of one record hid one of 5,000. Five old failed queries hid those failing now.

**Cause.** Neither list said that it was cut, and failed queries were not in the order of time.

**Fix.** Both say what is left out, and the newest failures come first.

**Test.** `the_page_says_no_more_than_it_knows`, which failed before.

**Cost.** None.
