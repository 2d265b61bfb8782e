# An OTLP request resent across the upgrade from c2538e2 counts twice

**Found by** the outside test of the operator's tools. c2538e2 stored a request and stopped before it replied. The resend to the next release doubled its
delta, and two of its three lines. A later test of those tools saw 36 Loki pushes double too, whose label or metadata names were empty or not ASCII, and none of 600 others.

**Cause.** A record is known by its translation, and format 2 translates more: a series has its resource and scope, and a line keeps attributes whose names collide.

**No exact fix is possible,** since format 1 dropped what would tell:

| | One history | Another |
| --- | --- | --- |
| c2538e2 stores `orders{job="shop"}` 5 at one millisecond | From pod A, whose reply is lost | From pod B |
| The new release gets pod A's delta of 5 at that millisecond | A resend | For the first time |
| Right sum | 5 | 10 |

The bucket and the request are the same in both. A line whose resource's `host.name` was overwritten is the same case. What was sent once is never lost, so both are kept.

A check on a real node of c2538e2 showed that `target_info` keeps the pod's name, which this proof had overlooked. It still holds if both pods sent something at that millisecond:
A's `orders` and B's `refunds` gave the same four series as A's `refunds` and B's `orders`.

So it is with a Loki name that is not ASCII. c2538e2 was sent `größe` and `grüße`, and stored both as `gr__e`. A line with `größe` that comes after the upgrade is a resend if the stored one had that name, and new if it had the other.

**The proof does not cover an empty name.** c2538e2 stored it as it was, and 0.3.0 stores `key_`, so nothing was dropped. Restoring the older spelling was tried, and undone.
Real nodes were sent a line with an empty label name, one with an empty metadata name and a plain one, before and after an upgrade:

| Lines stored, of 3 | From c2538e2 | From 0.3.0 |
| --- | --- | --- |
| `key_`, as today | 5 | 3 |
| The empty name | 3 | 5 |

So no one spelling serves both releases, and the newer one's is kept. Only the look-up below would serve both.

**Such a line is now refused** if it is dated before the upgrade, since no bucket shows which release stored it. It still counts in its request's hash, or the request's other whole-second lines would double.
The cost is that a late line with an empty name is refused even if it is new, in buckets from 0.4.0 or earlier only.

**A guess is possible, and was not built.** The second history is rare. A gateway could translate each record dated before its own start as format 1 did, look that up, and drop
the record if it is there. That needs a second translation and a read in the write path of every cluster, for good, where a wrong guess loses a record. Aliases, which
[mended whole-second lines](rebatched-whole-seconds-double.md), do not reach here, because the text or the series differs and not only the ordinal.

It takes a request that was stored and not answered, so stopping the old nodes with SIGTERM makes it unlikely.

**Tests.** `a_delta_is_kept_beside_an_equal_one_that_format_1_stored_without_its_pod` shows the documented outcome. `a_line_with_an_empty_label_name_that_format_1_stored_counts_once_when_resent`, on a bucket that c2538e2 wrote, was an expected failure.
