# A group that was stored again after a stop of all nodes resolved an alert that held

**Found by** random renames, edits and kills in simulated time.

**How it showed.** A group was deleted, and all nodes stopped before it had ended its alerts. It was stored again as they started, and at once resolved an alert whose senders had yet to resend.

**Cause.** It looked for outages only since it was stored again, as a new group does. But it still had its former alerts.

**Fix.** A group that has any state looks for outages since its last evaluation.

**Test.** `a_deleted_group_that_comes_back_with_its_node_waits_for_senders`, which failed before.

**Cost.** Such a group may wait up to 60 s after it moves. It sends new alerts meanwhile.
