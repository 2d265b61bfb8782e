# Whole-second lines that are resent in other batches count twice (no fix, apart from two cases)

**Found by** the project's outside check, and shown again by the outside test of the core: six lines over three seconds, sent whole and
then in two requests.

**No fix is possible** without losing lines:

| | One history | Another |
| --- | --- | --- |
| Logs | One process logs six lines | Two replicas with the same labels log the same six |
| Requests | All six. The reply is lost, so it sends two and then four | One sends all six. The other sends two and then four |
| Right count | 6 | 12 |

The bytes are the same. A line that was sent once is never lost, so this counts 12, and the script still fails. Two or more lines of a fine clock
on `.000`, with no other line of their stream in the request, are the same case. d01889f guessed "resend" for all but the first seconds, which is what
[lost an access log's lines](whole-second-late-line.md).

**Fixed where the request tells.**

- A line with an `observed_timestamp` finer than a millisecond has no twin, [unless lines share one](shared-observed-time-loses-lines.md), so it counts once however it is batched. The Collector's file
  receiver sets one. The test's 60 lines, sent in four batchings, counted 172 before.
- An unchanged resend across the upgrade from c2538e2 counted twice, since that release stored every line under origin 0. That is now an alias
  of every origin written. The outside check's probes had been moved a millisecond off the second to avoid this, and are back on it. In the second of that
  upgrade, an old line may swallow a new twin, as it did at every batch's edge in that release.

**Tests.** In `crates/logs/tests/repeats`: `whole_seconds_that_were_finely_observed_count_once_however_they_are_split` and
`an_unchanged_resend_counts_once_across_an_upgrade_in_either_order`. `an_unchanged_request_is_a_resend_and_other_batches_of_whole_seconds_are_kept` has the case that stays.

**Ended** for lines with [a position or a key](../line-identity.md). Without either, this is a stated rule, and a tenant can [refuse such lines](../unidentified-lines.md).

**A file that is read again is the same case.** An agent sends lines 0 to 119 in batches of 40, restarts, and sends those from 50 on. A second replica that started later and logged the same 70 lines sends the same bytes, and then 190 is right and not 120.
An id in each line's text makes that unlikely, but a server cannot know that a word is an id. `a_file_of_whole_seconds_counts_again_where_it_is_read_again_in_other_batches` shows it. [Imports](resumed-import-doubles-lines.md) no longer depend on this.
