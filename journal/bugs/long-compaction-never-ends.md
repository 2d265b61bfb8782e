# A compaction that took another node over 5 minutes began again for ever

**Found by** the outside test under stress (`long_compaction_never_ends`).

**How it showed.** With a node of the compactor role alone, and spans of 1,200 tenants, the job was cancelled every 300 s. Its database
could never have gone dormant.

**Cause.** The owner's call had a limit of 300 s, meant for a lost reply, and dropping a call cancels its job.

**Fix.** The owner asks the compactor every 30 s whether it still has the job, and the 300 s count from the last yes. A limit that doubles
would have needed no new message, but throws away up to twice the job's time.

**Result.** The script's compaction ends after 510 s, with no failure.

**Tests.** `a_compaction_on_another_node_may_take_an_hour` fails without the fix. `a_compaction_whose_reply_is_lost_is_done_again` keeps
what the limit was for.

**Cost.** One small message every 30 s for each remote job. A compactor of the last release declines it, so its jobs keep the old limit during an upgrade.
