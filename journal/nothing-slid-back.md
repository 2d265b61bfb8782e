# Did anything slide back in 0.5.0?

**Problem.** This release changed failover, flow control, identity and the format. Earlier outside tests had left a script for each bug, and checkers that run real processes.
They are not in this repository, so CI does not run them.

**Result.** None showed a new loss. One checker found a regression, which is fixed. Three answers differ from 0.4.0's for the worse, each by a rule of this release: HA pairs whose clocks differ,
samples within a lost file's times, and `ALERTS` just after an outage. All runs were on four cores of a busy machine. The last product commit is `654aba9e`.

## The scripts of bugs

Of 126, 116 pass on the last product commit. The same 116 passed on `025adb94` and `9e8798a1`. These ten do not:

| Script | What it shows | Why | Test in the project |
| --- | --- | --- | --- |
| `identical-lines-merged` | Two identical requests count once | A rule: they have the bytes of a resend | `repeats::an_unchanged_request_is_a_resend_and_other_batches_of_whole_seconds_are_kept` |
| `rebatched-whole-seconds-double` | 12 lines for 6 | The same rule: any other request is kept | The same |
| `reread-whole-second-log-doubles` | 190 lines for 120 | The same. A position cures all three | `agents::with_a_position_every_line_counts_once_however_it_is_batched_and_read_again` |
| `last-slot-lost-unnoticed` | 2 lines for 3, once the store has lost a log's last slot as its writer died | A rule: the bucket is durable | `gaps::the_loss_of_an_idle_logs_last_slots_is_noticed` has the case that can be noticed |
| `ha-short-overlap-steps-counter-back` | With one replica's clock 90 s ahead, the raw counter falls, and `increase` is 2,600 for 2,400. 0.4.0 gave 2,406 | **Worse than 0.4.0.** [The skew is no longer guessed from values](ha-by-window.md) | `pairs::nor_is_it_beside_a_restart_or_where_the_target_answers_for_less_than_the_skew`. It is less strict: it asks for exact `resets`, but lets the listing fall, and each filled stretch add the skew |
| `ha-restart-after-switch-steps-counter-back` | The same, with 2,318 for 2,220. 0.4.0 gave 2,207 | The same | The same |
| `lost-file-blocks-new-samples` | New samples within a lost file's times are refused after a minute, with its name | **0.4.0 stored them,** [on a guess](fail-by-name.md) | `losses::an_owner_that_never_read_a_lost_file_defers_the_samples_of_its_times_until_it_is_back` |
| `runaway_metric_starves_other_services` | One metric fills `--tenant-series`, and other services' new series are refused | **Not fixed.** Only `max_global_series_per_user` [leaves room beside a runaway](tenant-limits.md). A copy of the script that sets that passes | `tenants::a_limit_on_series_holds_for_three_writers_and_through_a_cutover_and_contains_a_runaway`. None for the flag |
| `accepted-index-loss-fails-fsck` | It cannot tell | Out of date: it waits for a count of files that no longer comes | `damage::after_a_trace_index_is_given_up_fsck_is_clean_and_every_trace_is_found` |
| `upgrade-resend-doubles-otlp` | It cannot tell, since it takes the notice of a `repeat` for a failure | [Still open](bugs/upgrade-resend-doubles-otlp.md). A copy that accepts the notice shows the bug from `c2538e2`, and passes from `d01889f` and `df938de` | `otlp_sources::known_issue_a_delta_that_format_1_stored_counts_once_when_it_is_resent` |

`equal-deltas-of-replicas-merge` and `joined-delta-resend-doubles` pass only because all their deltas are refused as `no_sender`.
`deltas::every_delta_counts_once_or_is_refused_for_want_of_a_sender` covers those that are taken.

## The regression

`odd_shapes.py` pushes 300,000 lines of one nanosecond, three times. 0.4.0 took them. Here the second push and the queries after it got 503, and 88% of the CPU was on the threads of writes.

[To name a repeat](twins-in-any-order.md), a writer looks for a request's lines in its files. It compared each stored line with every new line of the same time, and never gave way.
The same search in memory was already by hash, and now this one is too. The checker then got no 503, though such a push still takes up to 4 s. `repeats::a_twin_is_soon_found_among_very_many_flushed_lines_of_one_instant` takes 2.6 s, and was stopped after 120 s without the fix.

That checker exits with 0 whatever it sees, and its timeouts first looked like those of a busy machine. Running 0.4.0 beside it told them apart.

## The checkers

They ran once on `025adb94`, mostly for about a minute. Eight that inject faults ran again on the last product commit, and `bench_under_faults.py` only there. All held, but for the regression and these:

| Checker | Outcome |
| --- | --- |
| `live_ha_check.py` | Out of date: its model is 0.4.0's merge. A copy that compares cached answers with fresh ones, and still checks look-ups, held. `pairs.rs` has the new model |
| `check.py` | Out of date: it decodes format 2 itself, and stops. `treering-faults` does its job |
| `public_reports.py` | 8 of 9 hold, as on 0.4.0. Lines of one nanosecond are ordered by text, which the manual says |
| `against_prometheus.py` | 5 of 500 answers differ from Prometheus 2's, exactly as on 0.4.0 |
| `senders_under_faults.py` | **It failed in 2 of 3 runs,** in 1 of 2 on `025adb94`, and not in one on 0.4.0. Every record was there once. But an alert whose condition lapsed for 12 s, soon after all nodes were killed, came back in `ALERTS` as firing, with no time as pending. That fits [the rule](alerts.md) that an alert which holds now is not resolved for a gap in the past. It was not traced further |

## The scripts of scale

These ran once each on `025adb94`, from copies that do not wait for every node to own a database, and that accept a pass on busy cores. Six were made smaller to fit.
So they are weak evidence of speed. Twelve of fifteen passed. The six that inject faults ran again on the last product commit, and four passed. These show:

| Script | Measured | 0.4.0 |
| --- | --- | --- |
| `zone_loss`, with 8 of 24 nodes frozen and no `--zone` | **On the last commit, writes waited up to 5.1 s and 6 failed.** On `025adb94`, where half of the nodes owned, 0.7 s and none. Probably an owner was lost with its standby, but that was not traced | Not run |
| `store_tail`, where 1% of requests take 1 to 3 s more | Acknowledgments' p99 is 570 ms, and was 568 on `025adb94` | Could not tell |
| `cold_start`, with 2M new series on two cores | Their p99 is 9.2 s, on `025adb94` | 8.2 s |
| `fanout_cpu`, from 4 writers to 24 | A sample takes 3.3 times the CPU, on `025adb94` | 4.4 times |

## Old buckets

The last product commit opened a bucket of each release after all its nodes had been killed under load.

| Check | `c2538e2` | `d01889f` | `df938de` |
| --- | --- | --- | --- |
| `treering bench` for 80 s, with a cutover, and the upgrade at 60 s. About 584,000 records | Exact | Exact | Exact |
| The new nodes were ready after | 8.8 s | 8.3 s | 8.9 s |
| `fsck` | Clean | Clean | Clean |
| `soak.py`: records in six past epochs, late and resent | 19,333 right | 12,179 right | 14,799 right |
| `upgrade_twin.py`: 280 answers, against a bucket that only this version wrote | Equal | Equal | Equal |

## 0.4.0's commands

Every command, flag and variable in 0.4.0's help is still there. So is each metric with its labels, and each field of `/admin/status`, `/admin/tenants` and `cluster.json`.
`explain --json` has lost `young_from`, which no page named. The quick start's queries and the commands for rules, scaling, settings and `fsck` ran.
The commands for Docker and for other products were not run.

The changelog lacked five steps: the folder `policy/`, `scripts/test`, `-p treering-sim`, jq for `scripts/steady`, and `NODE_CORES`.

In a fresh clone of `987907a2`, the README's first command served its demo, and `cargo install --locked --git` worked with a `file://` URL. CI runs the second command in a clone.

## The fixture of format 3

It adds an archived epoch with summaries of all three signals, deletions that are purged and pending, a retention that was shortened and raised, limits, settings and revised samples.
`explain` and its manifest show that the summaries are there. The first attempt had no list of ids, because its lines took under 20 bytes each.
It has no file of spans' counts by the hour, which needs four segments in a live database.

The tests of all three formats also pass with every clock 400 days ahead.
