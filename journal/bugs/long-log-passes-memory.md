# A node passed its memory on a log that was larger (bounded, but it stays shut)

**Found by** a test whose report is lost. A restart with less `--memory` showed it again.

**How it showed.** A node of 256 MiB took 628 as it opened a larger node's log.

**Cause.** The oldest replay compared each slot with the headroom, which does not show the up to 512 slots that are still on their way.

**Fix.** A replay has at most a quarter of the workspace in flight, and at most 128 MiB.

**Test.** None in the project, since the simulation does not count bytes in flight. With 288 MiB of log in two databases, a real node of 256 MiB peaked at 272 before and 231 after, in one run each. The case of 628 was not run again.

**Still open.** A table cannot flush before its replay has ended. So a database whose log fits no writer gets 503 until a larger one joins, as it did before.
A flush within a replay changes the order of claims and commits, and was not tried. `sim::replays::known_issue_a_database_opens_although_its_log_passes_every_writers_memory` is expected to fail.

That test's records take 1 MiB each for a few bytes of log, and its node held 586 MiB of 470. A replay reserves twice a record's size, so records that grow so much still pass the bound.
