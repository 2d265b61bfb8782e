# A missing file of lines stopped new and moved rule groups

**Found by.** The outside test of the operator's tools.

**How it showed.** One flush of lines was deleted, and a PromQL group was loaded. It was never evaluated.

**Cause.** A group sought its checkpoint in the last hour's lines, even if it was a second old. It went on without one if a file was damaged, but took a missing file for a passing failure, and tried for ever.

**Fix.** A group seeks no checkpoint from before it was created. If the read still meets a missing file after 20 s with a fresh map, it goes on as after a damaged one.

**Test.** `a_lost_file_of_lines_stops_no_group`, which failed before. On real nodes the new group fired after 22 s.

**Cost.** Such a group takes its alerts' starts from `ALERTS_FOR_STATE`, and those that ended meanwhile lapse.
