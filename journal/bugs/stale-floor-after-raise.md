# Just after a raise, other nodes refused older records for good, or answered without them

**Found by.** The outside test of the core.

**How it showed.** `settings --retention` returned as soon as one node had the map. For up to a poll, others gave 400 for records that the
new retention admits, and left acknowledged ones out of answers.

**Cause.** A fall of the floor did not count in `Map::changed`, so it was neither sent to members nor noticed by a read's check. A refusal
took any map up to 2.5 s old.

**Fix.** A jump of the floor and any change of settings count as a change. Reads and final refusals rest on [a GET sent after they
began](two-frozen-nodes-answer-stale.md). The command also waits 2.65 s, by which time nodes have stopped taking records by a longer
retention that was shortened.

**Test.** `sim::retention::every_node_takes_and_shows_older_records_as_soon_as_a_raise_returns`, which failed before.

**Cost.** The command takes 3 to 5 s. A request with a record that is too old waits for one GET.
