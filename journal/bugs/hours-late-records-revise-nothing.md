# Records that were hours late revised no recorded sample

**Found by.** A review of the manual. Treering takes records that are hours late, but rules watched only the last 65 minutes.

**How it showed.** A recorded sum lacked a sample that came two hours late, for good.

**Cause.** One period was both how far back a group looked for writes, and how much a new evaluator checked again.

**Fix.** Once a minute, a group also surveys the databases of the last day, and revises its present rules where they have been written since the survey before.

**What did not work.** Raising the one period to a day was dropped on paper. Each move of a group would have read a day of its input, and one damaged manifest of yesterday would have stopped today's revisions.

**Test.** `a_record_that_is_hours_late_revises_chained_rules` failed before.

**Cost.** One more survey a minute for each group. A late sender makes every rule on its databases evaluate those times again, at most every 5 minutes. Neither was measured.

**Across a move.** Such a record was missed if it came between one evaluator's last survey and the next one's first. A checkpoint now holds the revision of each database of the day that the group reads, at about 35 bytes each.
`so_does_one_that_arrives_while_its_group_changes_evaluators` failed before.
The outside test of that fix found a running total that missed the record, since the survey came before its first evaluation. [A new evaluator now begins with one](restore-freezes-backfilled-samples.md). `a_running_total_takes_in_an_hours_late_record_that_came_during_an_outage` failed before.

## Rules that have been edited since

A record that was over 65 minutes late revised no rule that had been edited, moved or deleted since its time. The catalog dropped former rules after an hour, or at once past 256 KiB, and nodes of 0.5.0 would have dropped them even if newer ones had not.

**Fix.** The catalog keeps former recording rules, and their deleted groups, for 25 hours. An hour after its end a version *retires*: passes and checkpoints leave it out, and the survey of the last day still marks its times.

- A new evaluator has never run such a version, so it does not know what that reads. It evaluates each once, at its last time. Until then any write from before the version's end marks all its times.
  Marking that last time as stale would have reused the rounds. But checkpoints keep only the oldest stale time, so the next move would have revised a whole day of every rule.
- A group with only retired versions still stores a checkpoint a minute, or a write between two evaluators would go unseen.
- A group notes from when it has all its former rules. One that an earlier release edited in the day before the upgrade keeps its first stale markers, and a rule in it that reads a later one is revised only back to that edit.

**Room.** Dropping the oldest former rules would bring the bug back in silence, so an edit that begins a recording rule is refused once a tenant has as many former ones as it may have present ones, or a group has those of 500 edits.
The second limit exists because matching rules with their predecessors takes the square of that number. Deleting rules and changing alerts are never refused, since an incident may need them. Former alerts keep their hour and their 256 KiB.

**Tests.** `a_record_that_is_hours_late_revises_rules_that_have_been_edited_since` was the expected failure. The module `former` compares a sender that is 2 or 23 hours late with a punctual one, after a new expression, a new order, a renaming and a deletion, and all four failed before.
It also does so after random edits, with running totals, and checks the refusal.

**Cost.** None of it was measured. Each move of a group makes one more query for each version of the last day. A deleted group is surveyed for a day, so an otherwise idle cluster makes its probe every 2 s for that long, at about $0.22.

Records that are over a day late revise nothing, which [the manual](../../docs/recording-rules.md#late-records-revise-the-result) states.
