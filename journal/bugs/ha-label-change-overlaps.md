# An HA pair showed a series and its successor at once (fixed, but at the live edge)

**Found by** an outside test of clients, with two healthy Prometheus servers. 0.3.0 has it too.

**How it showed.** The version in `build_info` changed four times. Each replica had one series at all 161 steps. The pair had two at 30, so a `group_left` join with it got 422.
If either replica restarted just then, the old series stayed for the whole lookback.

**Cause.** Each series is merged alone. A stale marker was hidden by any other replica's value from before it, so the old series ended with the last replica. The new one began with the first.

**Fix.** A marker now shows if the other replica's next sample is a marker too. For a later replica's marker, that must be over half an interval away, which is just when its first sample of
the new series shows. A marker also shows once the other replica's next sample is overdue. At first that held only for a later replica, and a test of the fix found the mirror case. That rests on the clock, so no step of the last five minutes is kept, now also in the hour after a cutover.

Hiding the later replica's early first sample would also do. But it looks the same as one that fills a missed first scrape, which must show.

**Tests.** `endings.rs` tries every pair of phases, and the restart. Both failed before. `reading::a_series_that_both_replicas_end_ends_with_the_first` had asked for the later marker alone, and now asks for both.

**Cost.** If one replica loses its target while the other's samples are late, as below, the series is absent until they arrive. It had stayed for the lookback.

**Two regressions,** found by an outside test of the fix. A marker was overdue after two intervals and 30 s, so with a clock 90 s wrong one failed scrape ended a live series: `count` gave 22 to 24 of 30.
It now allows 180 s more. If a replica is down as a label changes, queries of the present show both series for that much longer, and `a_series_ends_although_one_replica_was_down_for_that` asks
after 275 s and not 105. And the other replica was judged by the marker's interval, so one that scraped twice as often ended the other's healthy series in 30 of 59 phases. The slower interval now counts.
`one_replicas_failed_scrape_ends_no_series_although_clocks_are_wrong` and `nor_although_it_scrapes_more_often_than_the_other` both failed before.

A further outside test measured that cost. With one replica down for 45 s, the present shows both series for 235 to 265 s, where it was 55 to 145, and 235 to 280 in 0.3.0. It also found an older case, which is open:
if the healthy replica alone is over 1.5 intervals late or slow, the other's failed scrape ends the series until its samples arrive. `endings.rs` has an expected failure for each.

**No rule is right for that case.** With scrapes of 30 s, replica a's newest sample is a marker, dated now. Replica b's is a value, dated 90 s ago.

| | One history | Another |
| --- | --- | --- |
| Replica b | Is healthy, and its samples are late or its clock is slow | Stopped 90 s ago |
| The marker means | a's scrape failed | The series ended, as when a label changes |
| The series must | Go on | Be absent, or it shows beside its successor |

The samples and the node's clock are the same in both. The times of arrival, which are not stored, would not settle it: b's link may have stalled just when, in the other history, b stopped.
The two tests `known_issue_nor_although_only_the_others_clock_is_slow` and `a_series_ends_at_once_if_the_other_replica_had_gone_down_before` ask for the two answers.

**An attempt, not kept.** It hid a marker until the other replica's next sample was overdue, however old its last one. On one node with scrapes of 15 s, that only moved the error:

| | Without | With |
| --- | --- | --- |
| b's clock is 90 s slow, or its samples 25 s late: queries that lack a series | 20 of 20 | 0 of 20 |
| b stopped 30, 90 or 200 s before a label changed: both series show for | 0 s | 200, 140 and 35 s |

Today's error is the answer that a alone would give, and it ends with a's next scrape or b's next sample. The other is an answer that neither replica gives, and it fails joins for minutes.

**Nor can the overlap be shorter** where b is down as a label changes. At 105 s after the marker, that series' samples are those of a healthy b, just after a's scrape failed, on a node whose clock is 105 s ahead of both.
b's later samples of other series prove nothing, since a sender's queues run apart. So the test's first limit and the allowance for wrong clocks cannot both hold.

**No fix is possible until the other replica's next sample arrives.** A marker from one replica is the same whether a label changed or its scrape failed, and in the second case the series must go on.
So a query of the last interval can still see both. `known_issue_a_series_and_its_successor_take_turns_before_the_other_replica_has_seen_it` is expected to fail.

**Since 0.5.0** a pair is [read one window at a time](../ha-by-window.md), and the rules and tests above are gone.
