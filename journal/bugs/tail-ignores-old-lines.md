# A tail did not follow lines dated over an hour before it opened

**Found by** comparing the guarantees with the manual.

**How it showed.** With `since=3h`, a line that was written with a time of two hours ago was neither sent nor named as dropped.

**Cause.** A tail keeps a count for each second, so it covered only an hour.

**Fix.** The rest, back to `start`, is counted in 3,600 stretches. Each is treated as a second is.

**Test.** `lines_are_followed_from_the_start_however_long_ago_that_is`, which failed before.

**Cost.** Such a tail counts its streams' lines over the whole range before it opens, and again for a twentieth of the time. Its line filters are left out
of those counts, so a stretch [may be named as dropped](tail-names-unmatched-second.md) for a line that they would have removed.

**Still open.** A line over 5 minutes late is named as dropped, and not sent, if its second has lines that the tail never read. Lines carry no order of
arrival, so only reading and remembering the whole range at the opening could tell the new one. A store with `u` that gains `l` ends just as one
with `l` that gains `u`, and their counts are the same throughout. Reading it all was not tried, as it has no bound.
`known_issue_a_late_line_is_sent_although_its_second_has_unread_ones` is expected to fail.
