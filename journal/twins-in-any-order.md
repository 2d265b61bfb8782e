# A twin is named from what is stored, in any order and by any owner

**Problem.** A writer remembered only how each stream's last request had ended. A twin at a batch's edge counted once, with no notice, if its batch was
overtaken, began with an older line, or came after a takeover or two flushes. A reply that was lost took its notice with it. Apart from that, lines with a bare
`offset` doubled when they were read again, because their new `observed_timestamp` was part of their identity.

## What can be decided

| Requests of one stream | Twins | A resend with the same bytes | Outcome |
| --- | --- | --- | --- |
| `[a, x]` and `[x, b]`, in either order | The log is `a x x b` | The log is `a x b`, and the agent restarts at the offset after `a` | Counts once, and is named |
| `[x]` and `[x]` | The log is `x x` | The first reply was lost | Counts once, in silence |
| `[a, x]` and `[x]` | The log is `a x x` | A collector retries a part of its batch | Counts once, and is named |

No server can count the first row rightly in both histories: see [what happened when both were kept](bugs/identical-lines-merged.md). But it can always *name* it. A stream's lines in a
request reach a database together, so if some are stored and others are not, the request is no unchanged resend. That needs only the stored lines.

The second row cannot be named without naming every retry. The third differs from a retry of `[x]` after `[a]`, `[x]` only in where the earlier requests were cut.
At first only the writer's memory kept that, on the argument that the same twins fall into the second row whenever `a` comes a moment sooner. That was wrong: the reply
then depended on a flush or a takeover. So files now keep each line's *edge*: whether it had its request's first or last time.

| Option | Verdict |
| --- | --- |
| Always name a request of one or two instants that adds nothing | After a handoff, every retry from a quiet stream would get a 400 |
| Put the edge in the ordinal | Lines with a request's hash or with gaps have no bits left, and the log would carry it too |
| One bit a line | `[x, z]` after `[x, y, z]` in one instant would pass for unchanged |
| **A list beside the times, with 14 bits of hash where an edge's instant has several lines** | Chosen. It is set when lines are packed, so the wire and the log are as before |

A first request on a connection that had only such lines got a plain 204, which hid the notice. It now gets 200 with the notice.

Stored lines that come again over several instants in a row are taken for a resend too. One log in time order cannot make them by twins, and an agent's restart always does.

## Options

| Option | Verdict |
| --- | --- |
| Remember both edges of the last few requests | Misses takeovers, and a twin that is not at its request's least time |
| Store each line's request in its ordinal | Names the second row where other streams differ, and so every retry that is batched anew. Keys cost 2.8% more bytes, and so would this |
| Read the table for each request that overlaps its stream | Every write of a stream with two senders would unpack blocks |
| **Remember recent lines by hash, and look for older ones in the files** | Chosen |

Lines are noted when they are applied, so replay gives a new owner the same memory. A line's mark has the hash of the section that brought its first copy. A repeat is a line whose first
copy came in another section, which makes the reply to a retry the same as the reply that was lost. Each stream keeps 30 s of marks past a flush, so that retries read no file.
A line older than that costs its files' indexes, the times of the blocks that overlap it, and text only where a time ties. A store that fails then gives 503. A damaged file stops no write.

**Cost.** 24 bytes of memory for each unflushed line, and one hash of its text, where before it was one for each section.

## A bare `offset`

It may be a line's place in its file or the start of a page of results. The observed time has left such a line's identity. Where a stream has several lines in the request and each has its own offset,
they are known by content. Otherwise a hash of the observed time becomes the origin, with the line known by content as its alias. So twins on one page both count, and a reread counts once
unless a line is alone in its stream both times. That case has the bytes of two requests for one page. Lines with an offset are now named like any other, which they were not.

**Wrong guess.** A sum of its lines' hashes would tell a section from another. `[x, y]` and `[y, x]` in one instant share it, as seed 137 of the agents' model showed.
And a section whose lines had all been at an edge seemed worth naming. But a collector that joins two retries of one line each makes such a section, and got a 400.

**Tests.** `a_request_of_nothing_but_twins_is_named_by_any_owner_and_so_is_its_retry`, `a_twin_at_an_edge_is_named_in_any_order_of_requests_and_by_any_owner`, `a_resend_or_a_log_that_is_read_again_is_named_by_no_owner` and
`lines_with_an_offset_count_once_when_they_are_read_again_and_observed_anew`.

## Rules in detail, at `025adb94`

| The sender adds | Counts are exact | How |
| --- | --- | --- |
| A position in each line's metadata | However lines are batched, resent or read again | `log.file.record_offset`, `log.file.record_number`, `log.offset` or `log.record.uid`, with dots or underscores. A bare `offset` may be a page's, so it serves only in a request with no key, where its stream has several lines and each has its own. Rename it to be sure. |
| The header `Idempotency-Key` | If each request has a new key, and its retries have that key and the same lines | Any text, over HTTP or gRPC. It is ignored for lines with a position, and for metrics and spans. |

| The line's time | In another request, the same line | So |
| --- | --- | --- |
| A whole second, as in an access log | Counts again | Twins all count. A log that is read again and batched differently counts twice. |
| Finer, or a whole second with an `observed_timestamp` of its own | Is a repeat | A log that is read again counts once. A twin that a batch's edge cuts off counts once, and the reply names it. |
| The first or last millisecond of a request that has one text twice in a millisecond and again in another | Counts again, if its text recurs and that edge has other lines | A storm of identical lines counts exactly. A resend that is cut anew at such a millisecond counts it twice. |

A finer clock's line that falls on a whole second follows the second row, once the node has seen finer times in its stream.

The reply names each such repeat, in whatever order and however late the requests arrive. Only what has the form of a resend goes unnamed:
a stream's very same lines again, earlier requests of one line joined, or lines from the middle of an earlier request.
It reads `1 refused as a repeat, the rest stored: the line "retrying" at …`. A Loki push gets it with 200, where it
[once got 400](bugs/rebatched-loki-push-gets-400.md). `treering_repeated_lines_total` counts all the repeats that are dropped.

Lines that differ only in the spelling of a name, the type of a value or bytes that are not UTF-8 read alike, and are not twins.
