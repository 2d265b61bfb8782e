# A LogQL window at the end of time allocated without end

**Found by.** The outside test of guards and limits.

**How it showed.** `count_over_time({app="a"}[250y])` in the year 9999 took a node past 4 GiB.

**Cause.** The time was clamped to the last nanosecond, and `time + width` saturated there too. So no step seemed to cover a line, and the
panes advanced by one nanosecond each.

**Fix.** The steps that cover a time are found in 128 bits. That alone would have counted two lines in a window that, as asked for, holds
none. So a step that was clamped, with or without its offset, is refused. A range of over 292 years, which was silently cut, is refused too.

**Test.** `windows_at_the_ends_of_time_hold_what_they_cover` failed without the fix.
`a_window_at_the_end_of_time_is_refused_and_one_near_it_is_answered` covers the API, and was not run without it, since it would exhaust the
memory.

**Cost.** A metric query outside the years 1678 to 2261 gets 400, where most got an empty answer.
