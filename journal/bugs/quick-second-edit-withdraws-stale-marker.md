# A quick second edit withdrew a stale marker

**Found by.** The outside test of rules and alerts.

**How it showed.** A rule gave nothing for 7 s between two edits, and its series showed throughout.

**Cause.** Any version that began within 10 s of an end counted as the same rule, moved in two requests.

**Fix.** It does not if the edit itself began a version of that metric, or if the same group has one again without having been deleted.

**Test.** `a_series_stays_ended_between_two_quick_edits` failed before.

**Cost.** None.
