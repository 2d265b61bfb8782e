# Slow files of one database hold up the late lines of others

**Found by** the outside test of the fixes to writes.

**How it showed.** GETs under one database's prefix took 6 s while 40 requests were resent to it. A resend to a sound database of the same node got 503.

**Cause.** Searches for first copies share [the node's memory for them](late-lines-load-indexes-past-memory.md), first come first served, and hold it across their GETs.

**Still open,** with no test in the project. The fix that caused it stays, since the old bug was a crash loop. A share of that memory for each database has not been tried.
