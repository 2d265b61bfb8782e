# Live tail: poll counts, then read only the seconds that changed

## The problem

Lines reach any of several databases, seconds after their timestamps, and are resent. A tail must show each once, through
flushes, cutovers and takeovers, from any node.

## Options

These were weighed on paper; only the last was built.

| Option | Why not, or why |
| --- | --- |
| A cursor in time | It misses every line that arrives behind it. Holding the cursor back only moves the limit, and delays all lines. |
| Writers push to subscribers, as in Loki | It puts work on the write path, and must follow leases and epochs. Lines are deduplicated when read, so a resend would show twice. |
| Reading the last minutes again at each poll | Right, but with a reach of 5 minutes and two polls a second it reads each line 600 times. |
| **Counting each second, and reading those whose count changed** | Lines are only added and counts are exact, so an equal count proves that nothing is new. |

The count is an ordinary `count_over_time` with the query's leading line filters, and needs no text without them. It is
taken before the read, so a line that lands between the two is sent at once, and only causes one more read later. The hashes
of sent lines are kept per second, for 5 minutes and then as long as they fit.

Each poll also counts 5 older minutes, in turn, so its cost does not grow with the tail's age. A late line whose second was
empty, as an agent's backlog leaves it, or is still remembered, is sent. Otherwise the second is reported as dropped. Sending that
second whole would show lines twice, and reading the last hour at the opening would make every tail pay for a rare case.

## Two ways in which lines came twice

The first poll's older history was sent without being remembered, on the guess that the count had already marked those seconds as
unread. It had not marked a second that was empty at the count and gained a line before the read. The outside check met this in 14
of 101 tails once it sent late lines while tails opened. Now whatever is sent is remembered, and a test lands a line before each
read in turn.

Reading for more of the kind found that the hash is of the pipeline's output, which differs at each read if a template uses `now`.
Hashing the stored line would have changed the workers' replies, and so broken mixed versions. Instead a nanosecond yields no more
new lines than it has gained. With such a template, a late line that shares its nanosecond with an earlier one can be swapped for it.

## Rules in detail, at `025adb94`

**Tail** sends the newest `limit` lines, and then looks for new ones twice a second. It follows the lines dated from
`start`, and sends each once. The socket opens after the first look, which reads
the last 5 minutes. A line over 5 minutes late is found half a
second later for each 5 minutes that the tail covers. Times over an hour before it opened are counted every 2 to 30 s, by how long that takes, in 3,600 stretches that each stand for a second here. Such a line may share its second with lines that the tail never read, or
has forgotten (it remembers about 260,000): that second is then named in `dropped_entries` instead, if any of its lines match. Lines are in time order within one
look, so `delay_for` has no effect.

## What it costs

A poll is an ordinary query, so it inherits the promise of a complete answer or none, and a failed poll changes nothing.
A line waits up to half a second. The cost of a poll on a large
cluster has not been measured.
