# A shared run left out the epoch before a cutover

**Found by.** An outside test of history.

**How it showed.** Panels of an hour and of five minutes were refreshed together, with a cutover that split nothing between their starts. The long ones lacked acknowledged lines of the earlier epoch.

**Cause, fix, test and cost.** It is [the same bug](long-graph-misses-late-line.md), found twice. After the fix, none of the script's 720 answers lacked a line.
