# A flood that was dated back shut out small tenants

**Found by** the outside test of the [fix for backlogs](backlog-refused-beside-a-flood.md).

**How it showed.** With a limit of 400,000, one tenant had 220,000 series. Another sent 420,000 new ones, dated 40 minutes back, and kept 400,000 where its share
was 253,333. A third tenant's first ten series were then refused for good.

**Cause.** That fix weighed a new series against other tenants for half of the hour for which it counts. The fault behind it was older: a flood that begins
70 minutes back and goes on passes the shared bound too, and whatever passed the bound was taken from the room of everyone else.

**Fix.** The whole hour is weighed again. A tenant that finds no room counts each of the others only for what the bound would have given it, the largest first.
That changes nothing while all are within their shares, and what is left still shrinks with each tenant.

**Test.** `limits::a_flood_that_is_dated_back_leaves_room_for_small_tenants`, which failed before the fix.

**Cost.** A request that meets the shared bound walks all the writer's tenants.
Beside a tenant that has passed its share, the others may now fill what would have been left, which takes that much more memory.
