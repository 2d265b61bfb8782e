# Every outside script on 0.6.0

**Problem.** Outside tests of earlier releases left a script for each bug that they found. Much has been redesigned since, so an old bug could be back, or a script could be out of date.

**Method.** A model that wrote none of the product ran all 257 once, on the release build of `edfabaa5`. They ran 17 at a time on nine cores of a busy machine.
The four that measure a cutover ran one at a time on seven cores, which builds could also use. Later commits were not run, except where it says so.

**Result.** 238 pass, 14 report their bug, and 5 cannot tell. **None shows a new loss or wrong answer.**

| Why a script does not pass | Scripts |
| --- | --- |
| No code can decide the case | 6 |
| A known issue of speed or refusals | 4 |
| The manual promises what the reference product does | 3 |
| The script is out of date or wrong | 6 |

## No code can decide these

| Script | Result | Reason |
| --- | --- | --- |
| `identical-lines-merged` | 1 line of 2 | An equal line with no position, in another request, [has the bytes of a resend](../docs/writing.md#log-lines) |
| `rebatched-whole-seconds-double` | 12 lines for 6 | Whole-second lines with no position that are [resent in other batches](bugs/rebatched-whole-seconds-double.md) have the bytes of new ones |
| `reread-whole-second-log-doubles` | 190 lines for 120 | The same, after an agent reads its file again |
| `lone-line-on-a-second-doubles` | 2 lines for 1 | The same, for one line that falls on a whole second |
| `last-slot-lost-unnoticed` | 2 lines of 3, with no error | The store destroys a log's last slot as its writer dies, and [the bucket looks as after any crash](../docs/repair.md#losses-that-go-unnoticed) |
| `upgrade-resend-doubles-otlp` | Cannot tell: it stops at the reply that names a repeat | A copy that accepts that reply counts a delta and two lines twice after 0.2.1, which [dropped what would tell](../docs/upgrading.md#resends-after-021). After `df938de`, `1a51bcd1` and `a3b33d0d` the copy is exact |

## Known issues

| Script | Result | Reason |
| --- | --- | --- |
| `handoff-puts-standby-in-owners-zone` | Writes waited 3.7 s. The audit was exact | [A handoff leaves no standby for a moment](bugs/handoff-leaves-no-standby.md) |
| `staggered-start-founds-one-range` | 238 requests got 400 | Its nodes are on loopback, where [a lone founder keeps one range](bugs/staggered-start-founds-one-range.md) |
| `a-cutover-multiplies-calls-per-query` | 1.8 to 2.5 times the calls, where it allows 1.5 | [Split ranges read their ancestors](kept-boundaries.md). See [below](#what-got-worse) |
| `scale-up-and-back-fails-dashboards` | 36 of 738 queries timed out. None was wrong | [An answer across a cutover costs more](bugs/scale-up-and-back-fails-dashboards.md), which fills the four nodes that stay. See [below](#growing-and-shrinking-back) |

## As the reference products do

| Script | Result | Reason |
| --- | --- | --- |
| `first-increment-is-lost` | A counter that is born at 1 shows no increase | Start times are not stored, as in Prometheus by default |
| `newer-syntax-is-refused` | Arithmetic between TraceQL metrics gets 400. Its PromQL half passes | That is Tempo 3.1's, and the manual promises 3.0 |
| `empty-histogram-point-leaves-buckets` | Two buckets still show | [The point does not name them](bugs/empty-histogram-point-leaves-buckets.md) |

## Out of date or wrong

| Script | Result, and why | A mended copy | The project's test |
| --- | --- | --- | --- |
| `rules-changed-without-read` | Cannot tell. It stores rules with the right `write`, and that now takes `rules` | Passes with that right | `rules_change_only_for_a_tenant_that_the_token_both_reads_and_has_the_rules_right_for` |
| `rule_403_names_wrong_right_and_tenant` | Reports its bug, since the refusal names `rules` and not `write` | Passes, and also demands the tenant's name | The same. **It did not check the message, and now does.** Without the fix it fails on `anonymous` |
| `dropped-label-refuses-whole-otlp-metric` | Cannot tell. It expects gauges to merge, and a second source [is now refused](bugs/dropped-label-merges-counters.md) | Passes: 5 points stored, 10 refused as a `collision`, and deltas that add up to 30 of 30 | `a_dropped_label_merges_deltas_but_not_gauges_or_two_spellings` |
| `accepted-index-loss-fails-fsck` | Cannot tell. It waits for three files, and a flush now has a spare | Passes with four, and demands all 20 spans | `after_a_trace_index_is_given_up_fsck_is_clean_and_every_trace_is_found` |
| `patterns-get-422-on-many-names` | Reports its bug. One generated name is `error`, so a pattern has two levels, and the script keeps only the last | Passes by pattern and level: 19,999 and 1 | `patterns_need_no_column_for_each_variant` |
| `restored-trace-index-is-merged-out-of-order` | Cannot tell. It guesses the index from files' times and sizes, which depend on when compactions ran | Passed, with no change but a listing of the files | `an_index_file_that_compactions_went_on_without_is_merged_in_order_once_it_is_back` |

## Growing and shrinking back

`scale-up-and-back-fails-dashboards` fits its rate to the cost of an answer, and its client waits 10 s. These are all of its runs, in their order. No answer was wrong.

| Build | Queries a second | CPU for an answer, before and after, ms | Failed while twelve nodes left | Failed in the next 15 s | Median then, s |
| --- | --- | --- | --- | --- | --- |
| `edfabaa5` | 55 | 36, 64 | 0 of 693 | **36 of 738**, timed out | 2.3 |
| `a3b33d0d` | 39 | 49, 79 | **52 of 569**, with 503 | 0 of 592 | 0.4 |
| `edfabaa5` | 56 | 35, 63 | 0 of 569 | **148 of 744**, timed out | 4.3 |
| `edfabaa5`, with the cutover before any load | 61 | 32, 38 | 0 of 910 | 0 of 909 | 0.13 |
| With the queue's new order, `5d3cbce2` | 62 | 31, 53 | 0 of 920 | 0 of 931 | 0.15 |
| With no queue for a surge | 63 | 31, 50 | 0 of 942 | 0 of 946 | 0.14 |

On `edfabaa5` the backlog did not clear, where `a3b33d0d` refused some queries and recovered. The last two runs do not show that either change cures this:
answers were cheaper in them, probably since the machine was quieter, and no backlog formed. The four nodes were still full.

## What got worse

The scripts of calls and cutovers select by `service`, and their series have no `job`. That is the case which [the job in the key](job-in-the-key.md#what-is-worse-or-no-better) makes dearer. One run each:

| Calls for one query, before a cutover and 35 s after | `a3b33d0d` | 0.6.0 | 0.6.0, with `job` for `service` |
| --- | --- | --- | --- |
| A rule on the large metric | 13, 66 | **34, 78** | 11, 16 |
| A graph of the large metric | 15, 59 | **36, 90** | 13, 13 |
| A graph of a small metric | 14, 12 | 8, 18 | 8, 12 |
| A service's lines | 8, 8 | 8, **14** | 8, **17** |
| A pod's lines | 31, 86 | 31, 59 | 31, 68 |
| A search of spans | 47, 123 | 31, 63 | 31, 70 |

`each-new-range-reads-whole-old-metric` passes, since it allows three times the bytes. But a cold query read **2.3 times the bytes and 6 times the blocks** just after the cutover, where `a3b33d0d` read the same as before it.

## What a pass does not show

- A script's timing can miss its race. The three scripts of cutovers that pass also pass on `a3b33d0d`, and were not run on a build that has their bugs.
- `equal-deltas-of-replicas-merge` and `joined-delta-resend-doubles` pass with nothing stored, because [deltas that name no sender](../docs/otlp-metrics.md#deltas-need-a-sender) are refused. Both allow that.
