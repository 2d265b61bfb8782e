# A new tab reckoned a month's bill from its first seconds

**Found by** the outside test of the page, in a browser.

**How it showed.** Two tabs showed $205 and $446.

**Cause.** Requests to the store come in bursts, and two readings were enough for a rate.

**Fix.** No sum is shown until 30 s have been measured.

**Test.** `the_page_says_no_more_than_it_knows`, which failed before.

**Cost.** That wait.
