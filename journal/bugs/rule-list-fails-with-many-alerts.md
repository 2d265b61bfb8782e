# One rule with many alerts failed the list of rules

**Found by.** The outside test of guards and limits.

**How it showed.** With 50,000 alerts every 5 s, `/api/v1/rules?exclude_alerts=true` gave 422.

**Cause.** The list read every checkpoint of the last two intervals and 30 s whole, to use the newest.

**Fix.** It reads only [the heads](large-checkpoint-stops-group.md), which keep each rule's worst state. Alerts are read for the newest
alone, and only if asked for. They are rendered as text, not as a tree.

**Test.** `more_alerts_than_a_query_can_hold_stop_neither_a_successor_nor_the_list_of_rules`.

**Cost.** One more query for each MiB of a group's alerts. A list with the alerts must still fit `--query-memory`.
