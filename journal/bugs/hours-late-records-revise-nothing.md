# Records that were hours late revised no recorded sample (partly open)

**Found by.** A review of the manual. Treering takes records that are hours late, but rules watched only the last 65 minutes.

**How it showed.** A recorded sum lacked a sample that came two hours late, for good.

**Cause.** One period was both how far back a group looked for writes, and how much a new evaluator checked again.

**Fix.** Once a minute, a group also surveys the databases of the last day, and revises its present rules where they have been written since the survey before.
The catalog forgets former rules after an hour. So a version's first stale markers stay after that, and a rule that reads a later one is revised only back to its group's last edit.

**What did not work.** Raising the one period to a day was dropped on paper. Each move of a group would have read a day of its input, and one damaged manifest of yesterday would have stopped today's revisions.

**Test.** `a_record_that_is_hours_late_revises_chained_rules` failed before.

**Cost.** One more survey a minute for each group. A late sender makes every rule on its databases evaluate those times again, at most every 5 minutes. Neither was measured.

**Across a move.** Such a record was missed if it came between one evaluator's last survey and the next one's first. A checkpoint now holds the revision of each database of the day that the group reads, at about 35 bytes each.
`so_does_one_that_arrives_while_its_group_changes_evaluators` failed before.
The outside test of that fix found a running total that missed the record, since the survey came before its first evaluation. [A new evaluator now begins with one](restore-freezes-backfilled-samples.md). `a_running_total_takes_in_an_hours_late_record_that_came_during_an_outage` failed before.

**Still open.** Records that are over a day late, or over 65 minutes late for a rule that has been edited since, revise nothing: `known_issue_and_one_for_a_rule_that_has_been_edited_since`.
No fix for either was tried. The catalog would have to keep former rules for a day, and nodes of 0.5.0 drop them after an hour.
