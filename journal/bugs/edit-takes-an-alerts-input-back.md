# An edit took an alert's input back in time

**Found by** seed 42 of `alerts_on_recorded_series_follow_their_conditions`. An edit moved a recording rule from 2 s to 10 s, five seconds before its condition ended. The alert resolved, and fired again for one interval.

**Cause.** An evaluator learns of an edit at its next poll, and records by the old definition until then. An alert read the end in those samples. Once the new rule had recorded its first time, they were all withdrawn.
That first time was from before the end, so the newest sample of the series was now older than what the alert had read. The mirror case was there too: a new alert resolved, and fired a second time.

**A wrong guess** was that any longer interval shows it. The first test, with 40 s, passed on the old code. Withdrawal waits for the new rule's first time, so that time must lie between the edit and the change of the condition.

**Fix.** An alert does not change on input that is older than what it last read. When the result of a rule on recorded series differs from its last, it evaluates its last time again. If that has changed too, the past was rewritten.
It then reads the catalog. If the input was edited before that last time, and the present rule has had no time since, the alert skips this time. The catalog is read after the queries, so an edit whose withdrawal they saw is known.
A rule that was edited in the same file goes by the last time of the one that it replaces. Nothing new is stored.

**Options dropped on paper.**

| Option | Why not |
| --- | --- |
| A recorder reads the catalog before each pass | A GET for each pass. An edit is dated before it is stored, so some samples would still be withdrawn |
| An alert reads the catalog before each change, and waits for former rules | The same gap, and every alert would wait for the slowest node's poll |
| Withdraw only once the new rule has passed the last old sample | Samples of the old definition stay for a whole new interval. An alert that is a moment late still reads the older sample |
| Hold an alert after any revision, with no regard to edits | Most samples are revised once, so alerts would come an interval later in general |

**Cost.** Each change of an alert on recorded series takes one more query, and a GET if the past was rewritten. For the 5 minutes in which a former rule's samples show, a change that comes from a late record
also waits for the input's next time, since the two causes look alike. A skipped time has no sample of `ALERTS`. The series itself still goes back for other readers, as it is then what the definitions give.

**Tests.** `an_ended_alert_does_not_fire_again_when_an_edit_withdraws_its_newest_input` and `a_new_alert_does_not_end_when_an_edit_withdraws_its_newest_input` each failed in 4 of their 12 edits: within a group
and across groups, with the alert edited and not. All 390 seeds of the random test now pass.
