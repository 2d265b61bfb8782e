# One line with U+FFFD doubled its whole request across an upgrade

**Found by** the outside test of the fix for [bytes that are not UTF-8](lines-merge-in-bytes-that-are-no-text.md).

**How it showed.** A request of whole seconds, one of whose lines had U+FFFD or a bad byte, was stored by 32010e1 and resent after the upgrade. All its lines counted twice.

**Cause.** That fix mixed each line's hash of gaps into the hash of its request, which is the origin of every line with a coarse clock.
Its origins also had as aliases only those of 0.3.0 and earlier, so a lone line with U+FFFD at a whole second doubled too.

**Fix.** A request's hash is again of its lines as they are stored. Only a line with gaps has them in its origin, and the origin that it would have
without them is its alias ([origins](../../docs/internals/format/history.md#log-lines)).

**Tests.** `an_unchanged_resend_counts_once_across_an_upgrade_in_either_order` and
`a_line_with_gaps_counts_once_across_the_upgrade_whichever_request_shows_its_clock` failed before.

**What is left (open).**

| Trigger | Effect | Why |
| --- | --- | --- |
| Two requests of whole seconds are the same but for bytes that are not UTF-8 | The lines with such bytes all count. The others count once, as in [two requests with the very same lines](identical-lines-merged.md). | To tell them apart and keep the alias, every line of such a request would give up bits of its request's hash, and could merge with a line of any neighbouring request. |
| One request has lines of one instant that differ only in such bytes, and is resent across the upgrade | By the code, the second of them can count twice. | 32010e1 numbered them as identical lines. |

**Tried for the first, and undone.** The gaps went into the hash of the lines' order only, which the aliases of 0.3.0 do not use. All four lines of the test then counted.
But a resend across an upgrade from 32010e1 doubled again: `an_unchanged_resend_counts_once_across_an_upgrade_in_either_order` counted 3 for 2.

`known_issue_whole_seconds_all_count_in_requests_that_differ_only_in_another_lines_gaps` shows the first, and is expected to fail.

**Ended** by [knowing a line by what was sent](../line-identity.md), for lines dated after the upgrade.
