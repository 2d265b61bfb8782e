# A line counted twice in one run under faults

**Found by** the last outside check of clients' requests, on `b2bf6013`.

**How it showed.** With seed 403, several answers held two copies of a line that was owed once. Its time was a whole second. All 40,913 checks of durability held.
Five other runs on that commit passed: the same checker with seed 402, `treering-faults` on `mixed` with seed 401, and checks of deletions, fresh reads and aggregations.

**Cause.** The checker demanded more than the manual promises. It dates some lines of a fine clock on an epoch's edge, which is a whole second, and resends them in other company.
Such a line [counts again](rebatched-whole-seconds-double.md) if it is its stream's only one in both requests, at gateways that have not seen that stream. The first run's record was not kept, so this rests on a reproduction:

| Run, with no fault | Result |
| --- | --- |
| Two requests with such a line | 2 copies, and 1 if the line is a millisecond later |
| That checker for 55 s, with 56% of its times at an edge in place of 6% | 10 of 76,471 checks found two copies of a line, and 7 counts were too high |
| The same, where each line on a whole second has a position | 0 of 67,970, and no violation |

**Fix.** That checker, which is not in this repository, now gives such lines a position. The project's own needed no change. `treering-faults` allows for the case in `check/whole_seconds.rs`, and the scripts
in `experiments/outside-check` resend whole seconds only unchanged.

**Test.** `a_lone_line_on_a_whole_second_counts_again_in_other_company_unless_its_stream_has_finer_times` has the documented counts.

**Since then** it has been [fixed for streams that have finer times](lone-line-doubles-through-a-new-gateway.md).
