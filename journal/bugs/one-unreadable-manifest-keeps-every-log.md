# One unreadable manifest kept every abandoned log

**Found by** a review of the design.

**How it showed.** In simulation, while one database's manifest could not be read, a dead writer's log stayed in the bucket although it had no record of that database.

**Cause.** The collector stopped at the first error of any manifest or log. It also used the client that never gives up, so one failing object held up its round for good. A live writer's trimming past released databases had the same wait.

**Fix.** Each manifest and log has its own outcome, and a request gives up after 60 s. An unreadable manifest keeps only the logs that have sections of its database.

**Test.** `an_unreadable_manifest_keeps_only_the_logs_that_have_its_records`. It still failed once errors were kept apart, which showed the wait.

**Cost.** None. Expired epochs are still deleted only once every abandoned log is sealed, since a paused writer could otherwise acknowledge into one.
