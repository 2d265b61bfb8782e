# The page marked only the growth that it had watched

**Found by** the outside test of the page, in a browser.

**How it showed.** A rate rose 14-fold, and a page that was opened a minute later did not mark it.

**Cause.** The history was the tab's own.

**Fix.** Gateways report the rate of five minutes before. Series are still compared with the tab's first report, and the heading says so.

**Test.** `the_page_says_no_more_than_it_knows`, which failed before.

**Cost.** None.
