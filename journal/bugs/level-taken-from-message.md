# `detected_level` can come from inside a quoted message (open)

**Found by.** An outside test of the clients.

**How it shows.** `msg="cannot set level=debug on db" level=error`, and its JSON twin, get `detected_level="debug"`. Loki's source parses the line, and takes `error`.
`| logfmt | level="error"` finds them.

**Cause.** `ingest/level.rs` takes the first ` level=`, wherever it stands.

**Tried, and undone.** Skipping a field after an odd number of quotes gave both lines `error`. But the level is stored with the line, and is part of its identity.
Two streams of 100 lines, each with one such line, were sent to 0.3.0 and resent unchanged after the upgrade. They counted 101 with fine times and 102 with whole seconds,
against 100 without the change. That breaks the promise that a resend counts once, in order to mend a guess at a level.

| Also weighed | Why not |
| --- | --- |
| Mend it when reading | A detected level cannot be told from one that the sender gave, and files count lines by their stored level. |
| Switch by the line's date | Nodes of 0.3.0 may run at any date. |

**Left to try.** A format whose identity leaves out a detected level.

**Test.** `known_issue_a_level_inside_a_quoted_message_yields_to_the_lines_own` is expected to fail.

**Ended** by [knowing a line by what was sent](../line-identity.md), for lines dated after the upgrade.
