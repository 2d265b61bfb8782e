# A pause of the last old node ends a rolling upgrade

**Found by** the outside test of the fixes to deletions.

**How it showed.** The last node of 0.5.0 was paused for 6 s. It then failed `/ready`, and held queries until their time-out. Nothing was lost.

**Cause.** The cluster's version rises as soon as no member is older, and a paused node soon stops being a member.

**Still open,** with no test in the project. Replacing that node ends it. Waiting until no old node has been heard for a minute has not been tried.
