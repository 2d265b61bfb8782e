# A successor's late samples had an hour of backlog refused

**Found by** an outside test.

**How it showed.** A relabelled pod's first samples came out of order. The backlog of the pod before it, which had ended 15 minutes earlier, got `collision`.

**Cause.** A late sample moves its series' first time back by at least an hour, so that a backfill does that seldom. Collisions took that bound for the truth.

**Fix.** A relabelled series' first time moves only as far as it must.

**Test.** `collisions::a_backlog_is_stored_although_its_successors_first_samples_came_out_of_order`.

**Cost.** A relabelled backfill that runs backwards stores one mark for each series and step back, where it stored one for each doubling.
