# Identical lines in separate requests counted once (narrowed; the rest has no fix)

**Found by** the project's own notes, and shown by the outside test of the core: the same text at the same second, and at the same
millisecond, each alone in two requests.

**Cause.** No protocol has request ids. A stream's only line in a request, and any line with a finer time, was known by its content alone.

**Fixed.**

- A line at a whole second that is its stream's only one is now known by its request, so any difference between the two requests keeps
  both. A copy that comes beside finer times of its stream is still its repeat.
- That alone doubled a fine clock's lines: an outside checker puts lines on the cutovers' whole seconds and resends them in new company, and
  it reported 98 doubles in its answers within five minutes. So a gateway remembers the streams that it has seen with finer times ([now its writer does](lone-line-doubles-through-a-new-gateway.md)), and
  their lone lines are known by content. Memory had been rejected because it differs between a request and its resend. With aliases that does no harm:
  either origin is a repeat of the other. The same seed then reported none.
- A storm with a clock of milliseconds lost lines at every batch's edge. Where a request has one text twice in a millisecond and again in
  another, the recurring lines at that stream's edges are known by their request.

**No fix is possible** where these two histories meet:

| | One sender | Another |
| --- | --- | --- |
| Its log | `GET /` at 12:00:00, twice | `GET /` at 12:00:00, once |
| First request | That line | That line. The reply is lost |
| Second request | That line | That line |
| Right count | 2 | 1 |

The server gets the very same bytes, and cannot know whether a reply arrived. An unchanged resend must count once, so this counts once.
It is the case of the script, which still fails.

**Nor where** a twin lies at the edge of two requests, with a clock of milliseconds:

| | One sender | Another |
| --- | --- | --- |
| Its file | `a`, `x`, `x`, `b` | `a`, `x`, `b` |
| First request | `[a, x]` | `[a, x]`. It then restarts, with the offset after `a` saved |
| Second request | `[x, b]` | `[x, b]` |
| Right count of `x` | 2 | 1 |

The second is what an agent that saves its offsets on a timer does after a crash. Nothing else is ever sent, so waiting would not tell them apart.
Counting `x` once loses the first sender's line, and counting it twice doubles the second's resend.

It counts once. The other choice, to keep a request's first line although it was another's last, would not stop at this case. A file that is read again is
cut in new places, and a line would double wherever a new cut falls beside an old one, which in a quiet stream is most cuts. That needs only a restart,
while the loss needs a text twice in one millisecond, exactly at a cut. A request that itself shows such twins, as a storm's does, already gets the
other choice. Giving it to all was tried, with one origin for first instants and another for last ones. That kept `x`, but a file of 12 lines that was read again
counted 13 (`a_file_of_milliseconds_counts_once_when_it_is_read_again_from_any_offset`), and 30 lines that were split anew counted 40.
The same goes for a whole second's line that comes twice in a stream that also has finer times.

**Tests.** In `crates/logs/tests/repeats`: `a_line_that_goes_on_with_a_second_is_kept`, and
`a_storm_of_identical_lines_with_milliseconds_counts_exactly`.

**Cost.** A fine clock's line that falls on `.000`, and is its stream's only line in two different requests, now counts twice if neither's gateway has yet seen
that stream's finer times. Each gateway has 4 MiB for that. The outside
check demanded once for those bytes, so its allowance grew by exactly that case, and by a request whose lines change their order within a stream. In
return its probe sends a quiet stream's twin lines, and no longer avoids whole seconds before an upgrade. Streams of milliseconds that have ties pay
one more hash of each line.

**Ended** for lines with [a position or a key](../line-identity.md). Without either, this is a stated rule.

**What remains** is exactly this: two requests with the same bytes, which the first table covers, and twins of a fine clock, which the second covers and which [are mostly named](joined-twins-go-unnamed.md). Both are documented, and a tenant can [refuse such lines](../unidentified-lines.md). `a_position_tells_apart_two_histories_that_otherwise_send_the_same_requests` has the counts.
