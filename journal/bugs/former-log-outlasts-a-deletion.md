# A former owner's log has deleted records after `processed`

**This is open.**

**Found by** a review of the code.

**How it shows.** A database is handed on, and its records are then deleted. The deletion is `processed` while the former owner's log still has them, until the other databases of that log have flushed. No query reads them.

**Cause.** A purge waits only for its own owner's log. A manifest forgets a former log once it is flushed, so the owner does not know which logs to wait for.

**Not tried.** Before it reports, an owner could read the directories of all logs and wait until none names its database. That takes requests for every log, and holds a purge up for as long as a flush interval unless the former owner is told to flush.

**Test.** `erasure::known_issue_nor_has_that_of_a_writer_that_has_handed_the_database_on`, in the simulation, is expected to fail.
