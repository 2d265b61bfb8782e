# An `accept-loss` that failed gave records up, and nothing said which

**Found by** the outside test of the archive and of repairs.

**How it showed.** The store refused the manifest's backup, so the command timed out after its commit. A retry said only that no database was waiting for the object.

**Cause.** The reply was the only record of a loss. A crash of the owner or a dropped connection would hide it too, also for a manifest.

**Fix.** Each loss is noted under `given-up/` before its commit. Every later command for that object prints the notes.

**Test.** `sim::damage::the_retry_of_a_command_that_failed_says_what_that_gave_up` restarts the owner in between.

**Cost.** One small object for each loss, which is never deleted. If the commit never lands, the note names records that are not gone.

Replying before the manifest's backup is written would mend only the one trigger. A field in the manifest could not be read by 0.5.0.
