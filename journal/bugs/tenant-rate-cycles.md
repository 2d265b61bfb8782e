# A tenant that wrote once a minute had a rate that cycled

**Found by** the outside test of the page, in a browser.

**How it showed.** 6,000 samples every 60 s read as 0 to 186 a second, on the page and in `/admin/tenants`.

**Cause.** The window was 30 to 60 s, and so held one write or none.

**Fix.** A rate is the mean of the one-minute windows that ended in the last minute. One window of a minute would not do: a write that is a second late leaves it empty.

**Test.** `a_sender_that_writes_once_a_minute_has_a_steady_rate`, which failed before.

**Cost.** A rate takes two minutes to follow a change, not one. A gateway keeps up to 5 kB for each tenant.
