# An import of old logs filled the limit on streams

**Found by** the outside test of the operator's tools.

**How it showed.** A tenant had a limit of 1,000 streams, and never over 100 in an hour. An import of 20 hours had half its lines refused, and then the live lines of new pods.

**Cause.** A stream was active from when its last line arrived, whatever that line's date.

**Fix.** A new stream whose lines are over 10 minutes old counts only with the streams of the same 10 minutes of record time, in any order. An active stream that falls behind keeps its place.
Once those periods hold four times the limit, all but the last two are forgotten. That first fix [refused streams that go on](late-established-streams-lose-their-place.md).

**Test.** `within_limits::the_streams_of_past_hours_have_a_limit_each_and_take_no_room_from_live_ones` failed before. It replaces an expected failure that had no clock.

**Cost.** A sender that scatters its dates over the past can store more streams than the limit. The hashes take up to four times as much memory.
