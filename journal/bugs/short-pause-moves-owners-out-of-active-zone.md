# A short pause left owners outside the active zone

**Found by** the outside test of failovers.

**How it showed.** Each node of `--active-zone` was paused for 0.8 s. Their standbys in the other zone took over, and still owned the databases two minutes later.

**Cause.** The planner retired an owner outside that zone only when writers had come or gone, or the number of owners changed. A pause that is shorter than a lease brings a promotion and neither of those.

**Fix.** An owner outside the zone, beside a settled writer in it that owns nothing, now counts as such a change for as long as it lasts. The databases go back by planned handoffs.

**Test.** `placement::so_it_does_after_a_promotion_for_which_no_member_left`, which failed before the fix.

**Cost.** One more handoff for each database after such a promotion.
