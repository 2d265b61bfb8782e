# Tests that were dropped or loosened after 0.2.1

Each was compared with c2538e2, and put back where the code allows.

## Bounds and workloads

| Test | Outcome |
| --- | --- |
| Failed takeovers leave nothing behind | Back, in `sim::gaps`. |
| A tenth of store requests fail | Also runs with the default flush interval, for 30 s longer than that, so that flushes meet the failures. No lease moves in 20 seeds. The longest wait was 5.0 s. |
| A busy gateway's messages | Runs at the default tick as well as at 200 ms. The bounds are the old ones at 200 ms, and rise with the tick: p99 is 473 ms at the default, of 500 allowed. |
| A writer's memory under churn | The old bound, with no slack, holds for the least of the last 30 hours. Every hour and the successor may be 1% above it, where the last could be 5%. The old form cannot hold: the size moves between 150,528 and 151,448 bytes from hour to hour, with no trend. |
| Requests of a search of lines | 4 again for a whole id and for an absent word. A part of an id takes 5, since it also passes the filter of one block that lacks it. |
| Bytes of a search of late spans | Bounded again, by 3 requests and 4,500 bytes. It takes 4,139. The old 2,000 cannot hold: format 2 keeps trace ids in a table, and a page of 2,048 is read. |
| The outside check's short pause | Stays at 0.7 to 2.4 s, which takes in the old 1.2 to 2.4 s. It begins where heirs start to read, which was at 1.1 s and is at 0.7 s. |
| The log's tick | Unchanged. It was near its bound because of [a bug](bugs/tick-probe-makes-writes-late.md). |

## Names that were gone

These are written again:

| Test | Difference |
| --- | --- |
| `fsck_finds_a_sound_slot_whose_records_belong_to_another_database` | A slot now names its log, so the test moves a range's boundary. The message is the same. |
| `an_emptied_slot_is_named_when_only_some_signals_are_replayed` | Only that signal's queries must fail. The gap closes within 165 s of the restore, since 160 are promised, and not 15. |
| `a_refused_charge_crowds_out_nobody_and_an_unsent_reply_does` | None. It first had a larger reply, which hid [a bug](bugs/large-queries-pass-their-share.md). |
| `work_that_counts_nothing_more_is_stopped_when_the_headroom_runs_out` | |
| `in_a_storm_some_heavy_queries_finish_and_every_modest_one` | Modest is up to a 32nd of the memory, which is today's rule. It was a tenth. It runs whole queries, so that it can again check that each refusal is transient. |
| `a_query_that_cannot_fit_alone_is_told_of_its_limit`, `shards_that_fit_one_after_another_succeed` | The shards run in turn. The queue that made them do so is gone, with its waits: a node now gets one task for all its keys. |
| `an_answer_serves_no_other_tenant_task_or_keys` | Its successor had lost the case of another task. |
| `no_work_yields_its_cores_to_other_programs` | Covers the budget's threads too. |

These have successors. They were matched by subject, and their assertions were not compared one by one.

| Test of 0.2.1 | Successor |
| --- | --- |
| `a_lost_manifest_is_not_taken_for_a_new_database` | `a_manifest_that_is_lost_damaged_or_rolled_back_is_restored_from_its_spare`, `a_database_without_files_is_not_taken_for_new` |
| `a_manifest_from_before_a_takeover_does_not_hide_the_later_log` | `a_rollback_to_before_takeovers_that_no_map_recorded_loses_nothing` |
| `waking_a_database_does_not_hide_that_its_manifest_was_rolled_back` | `…_that_its_manifest_and_spare_were_rolled_back` |
| `a_lost_slot_is_not_taken_for_the_end_of_its_log` | `a_lost_slot_is_noticed_if_any_later_one_left_after_it_was_stored` |
| `writes_go_on_beside_a_damaged_database_once_its_epoch_has_been_ended` | `writes_go_on_beside_a_database_without_either_manifest_…` |
| `a_slot_gives_back_its_records_and_any_damage_is_named` | `a_section_gives_back_its_records_and_any_damage_is_noticed`, and that of footers |
| `one_nodes_flags_do_not_set_the_retention_or_the_horizon_but_most_nodes_do` | The first two of `sim::settings` |
| `a_store_that_is_slow_for_all_gets_few_hedges` | `a_store_that_turns_slow_for_all_gets_few_hedges` |
| `throttling_and_refused_credentials_count_as_failures` | `only_a_reply_that_settles_its_request_is_an_answer` |
| `three_overlapping_owners_lose_and_double_nothing`, `each_safeguard_of_a_database_is_needed` | The models `shared_log` and `files` |
| `a_task_that_names_its_metric_does_not_queue_behind_those_that_name_nothing` | `a_standing_queue_is_shed_from_its_end_while_cheap_queries_go_on` |
| `heavy_tasks_give_way_to_writes_before_modest_ones_do` | `as_the_process_fills_heavy_queries_are_stopped_first` |
| `an_endless_query_leaves_most_of_its_core_to_writes_that_wait`, `only_a_busy_thread_on_a_contested_core_rests` | `heavy_queries_have_only_their_floor_while_writes_use_every_core` |
| `a_flow_queues_for_cores_behind_itself_only` | `flows_take_turns_at_the_cores_and_a_request_that_gets_none_is_refused` |
| `a_late_record_voids_an_answer_wherever_it_lies`, `retention_voids_an_answer_once_the_floor_reaches_its_time` | `a_moved_window_computes_its_edge_and_what_a_write_or_the_floor_has_touched`, `any_windows_among_any_writes_get_the_uncached_answer` |
| `newer_files_leave_an_answer_about_the_past_in_use` | `flushes_compactions_handoffs_and_dormancy_change_nothing` |
| `an_answer_that_cannot_be_checked_is_not_given` | `an_answer_serves_no_other_tenant_task_or_keys_and_is_not_given_unchecked` |
| `a_silent_pipe_is_replaced_and_a_refusal_is_remembered` | `a_silent_pipe_is_replaced_and_one_with_a_slow_call_is_not`. Nothing falls back from a refused pipe now. |
| `a_lost_file_of_samples_stops_only_the_writes_that_it_may_contradict` | `a_lost_file_of_samples_defers_only_the_samples_that_it_may_contradict` |
| `lost_labels_close_only_metrics_and_end_the_epoch` | `after_labels_are_lost_only_the_queries_that_need_them_fail` |
| `landmarks_lead_to_the_series_that_a_whole_pass_finds` | `any_series_of_a_block_is_read_alone_in_any_order_and_any_window` |
| `every_entry_is_found_while_the_map_grows_by_any_steps` | `each_number_is_there_once_and_no_insert_moves_many`, `every_series_is_found_as_the_set_grows_and_shrinks` |
| `a_large_family_yields_every_match_and_few_others_as_members_end`, `streaks_find_the_rows_that_a_plain_scan_does` | `a_repeated_selector_finds_every_series_that_was_acknowledged_before_it`, `histories_in_which_series_end_and_come_back_match_the_model` |
| `errors_during_an_upgrade_or_long_after_a_link_is_cut_are_caught` | `errors_during_an_upgrade_while_nodes_leave_or_…` |

Two went with their code. `a_filter_from_the_first_version_names_no_labels` read a message of a version that cannot share a cluster with this one.
`small_requests_share_turns_until_one_proves_large` tested shared turns at decoding, and every request now takes a turn of its own.

## Tests that the fixes of 0.4.0 changed

A second reader, who wrote none of them, compared every test and checker that changed after `32010e1` with its earlier form and with its promise.

| Test | Change | Verdict |
| --- | --- | --- |
| `an_heir_that_outruns_the_coordinator_finds_a_lost_claim_itself` | Was expected to fail. It asks `fsck` after the start and not before, and waited 30 s and not 15 | **Weaker, and restored** to 15 s, with no other violation allowed. The later `fsck` is right: in 4 of 20 seeds it names the manifest only once the heir has started, and so do queries, as promised. The old form called that a failure. |
| Lines that differ only in bytes that are not UTF-8 | One expected failure became `e2e/broken_text.rs`, with five protocols, three fields and resends | **Weaker in one point, and restored:** it no longer checked that the text reads U+FFFD. |
| `a_frozen_writer_acknowledges_nothing_into_an_epoch_that_was_dropped` | Moved to `sim::drops` | Stricter. The old case is one of 16, with the same seeds, and a later write must be read too. |
| `connections_that_stop_in_mid_request_…` | Was expected to fail. It watches for 5 s and not 20, and lets a connection be closed | As strict. It reads the peak, which was the same after 5 s as after 20: 789 MiB before the fix and 251 after. It adds stalled bodies, and other clients' requests. |
| `in_a_storm_some_heavy_queries_finish_and_every_modest_one` | Moved to `core`, and stepped, not timed | Stricter. The sizes and counts are the same, and each refusal must be transient. |
| A Jaeger service that is an empty array | Was expected to fail | Stricter, by two more names |
| Three of removed rules, two of HA counters, and one of failed listings | Were expected to fail | The same bodies |
| An unsent reply, two waits for a restored object, memory under churn, a matcher's longest turn, and one more seed of crash loops | Bounds or inputs | Stricter |
| The model `horizon` | A seal in place of the wait | Stricter: it allows every earlier order, and still fails without the safeguard. |
| The outside check of alerts | No excuse for unstored alerts, and overlapping faults count once | Stricter |
| The outside check of the map | Epochs, tokens and the horizon are compared across a restore, and only a spare lifts the horizon | Stricter |
| The outside check of conflicts | Excused only after a takeover without an object that may hold the first value | Stricter, and stricter than [the open bug](bugs/conflict-with-lost-file-acknowledged.md), which also covers a gap's later slots. |
| The outside check's choice of slots | Unchanged: it spares a log's last 8 for 11 s | Looser than the manual, which now says 3 s. `so_is_the_loss_of_a_busy_logs_last_three_seconds` covers that in simulation. |
| `one_sample_each_of_many_series_…`, on a real node | Replaced by `sim::memory` | It was wrong: its series could not fit. The successor bounds each write by 20 s and audits, but with the toy engine, so **no test shows [that fix](bugs/sparse-samples-stall-writer.md) on real series.** |
| `a_flood_of_either_kind_spares_the_other_and_the_newest` | 46 to 50 connections that await a reply may stay, not 10 to 15 | Looser by design, and exact for the manual's two fifths. The other kind's bound is tighter, and an end-to-end test holds the node to `--memory`. |
| A backlog beside a flood | Expected to fail, since its fix was undone | The same inputs. It is a known issue. |
| `removing_any_safeguard_breaks_a_promise` | The manifest's token went to `sim::fencing` | Stricter for the token: all 8 seeds must lose a record without it, and none with it. Weaker for the random simulation, which is no longer shown to notice. The scenario also removes the look for lost claims and the spare, each of which would hide the loss. **Since restored:** the random simulation notices it again, by seed 21 in each of four sets of seeds. |
| `every_waiter_gets_its_turn_in_any_mix` | A stuck database heals, and its time is added to each bound | Looser, since its fix was undone. That case is now a known issue with its own test, and the stuck database's own wait is now bounded. |
| A backlog that is too much for the writers' cores | Expected to fail, since its fix was undone | The same inputs. It takes the place of a harder expected failure. |
| Three tests of listings | Moved to `sim::listings` | The same bodies |
| The outside check of a silent tail | Silence counts only if the tail's lines were acknowledged in ten different seconds of it | The old form was wrong, since a tail with no lines owes none. The new one can fail: it judges seconds 30 to 170, and the tail follows lines up to second 180. A doctored history has each case. |
| The model of traces' storage | Filters and look-ups go by a repeated key's first value | As strict: it is still an equality, and now has the manual's rule. |
| `a_pair_that_scrapes_seldom_…` | One of 28 cases expects 12 samples, not 11 | Stricter: it is exact, and one more gap must be filled. |
| `a_tenant_past_its_rate_waits_and_others_do_not`, the gauge that is named like a bucket, and the backlog beside a flood | More cases. The last two were expected to fail | Stricter |
| The outside check's damage of rules | Also deletes their objects | Stricter |
| `cold_trace_queries_outwait_a_restart.py` | Asks a search of whole traces, not a look-up | It follows what is still open. The look-up has a test that passes. |

Five more readers compared the tests that changed after `e6f78c2`, by reading only. Those that are not listed were as strict or stricter.

| Test | Change | Verdict |
| --- | --- | --- |
| `a_short_want_of_cores_holds_up_no_writes_once_it_is_over` | Its idle second had become a load, which helps a pace to relax | **Weaker, and restored** as further cases |
| The outside check of a silent tail | A dead tail passed if lines came in under ten seconds | **Looser than need be, and narrowed** |
| The outside check of `fsck` | "No spare map" was excused after any damage to a spare | **Looser than need be, and narrowed** to its deletion |
| Rules that wait for senders who reach no gateway | An expected failure was deleted with a fix of part of it | **Restored** |
| `what_a_runaway_gained_at_one_cutover_displaces_no_series_at_the_next` | Of three cases one is left, with an easier set-up | Weaker. Series that do not come between two cutovers are an expected failure. The third case is back, and shows that ten such are refused. |
| `a_series_that_both_replicas_end_ends_with_the_first` | Expects both markers | As exact, for a rule that was changed on purpose |
| The page's "values of any size and spread are drawn" | It pooled the ticks of two graphs, and so failed now and then. It asks at fixed times | As strict |
| `a_series_ends_although_one_replica_was_down_for_that` | Asks after 275 s, not 105, to allow for wrong clocks | **Weaker.** The old case is an expected failure. |

Ten more readers compared the tests that changed after `7e53e9c`, by reading only. Those that are not listed were as strict or stricter.

| Test | Change | Verdict |
| --- | --- | --- |
| The outside check's `upgrade` from 0.3.0 | Judges lines [by the old binary's format](bugs/upgrade-check-assumes-format-1.md) | Looser for format 2, and rightly: whole-second lines that are batched anew may count again, as in one version. As strict for format 1 and for a rolling upgrade. |
| PromQL's `quantile` in little memory | Was expected to fail | Stricter, though it drops its control with `max` |
| `a_rule_waits_for_the_one_that_it_reads_and_both_are_made_up` | Expected to fail, without its check of the error's text, since [its fix was undone](bugs/edits-falsify-late-samples.md) | **Weaker.** It is a known issue, and no test checks that text now. |
| An aggregation of relabelled series | Its expected failure has a harder query | Stricter: the old query must pass. |

## Tests that had been loosened by `025adb94`

A second reader, who wrote none of them, ran each in its earlier form where the product's rules allow that.

| Test | Change | Now |
| --- | --- | --- |
| `stop_slow_matchers` | Two series in place of four | **Restored.** The longest turn took 150 to 163 ms in seven runs on a busy machine, of 200 allowed. |
| `reads::new_files_are_read_…` | It allowed a GET for each read that was counted as slow, so one hit was enough | **Restored in effect.** Every GET must still be such a read, and a whole round of cold queries must make none. It need not be the first, since a busy writer is rightly passed over. |
| `log::late_writes_add_no_slots` | A p99 of 555 ms beside slow PUTs, not 490 | [Cannot hold](acknowledgment-gate.md) at a fixed tick of 275 ms, where it is 546. At the default of 200 ms, `a_shorter_interval_makes_up_for_a_slower_store` has the old 490, and measures 476. That takes 5 slots a second on a quick store too, where the old test allowed 4.2. |
| `followers::a_new_standby_loads_…` | It no longer scales first | Left so. With that step every query still waits under 100 ms, but the standby uses 0.98 s of CPU and not 3.4, which fails the test's check of its own set-up. The step now opens an epoch amid the writes, so it makes the load easier. |
| `tenants::a_limit_on_series_holds_for_three_writers_…` | Beside a runaway, a limit of 20,000 ends at 22,000 | Cannot be restored: [the rule was changed](tenant-limits.md), since the old one refused series below the limit. Every count is exact, where one was a range, and the README lists the 110%. |

`6b0ad227` removed a wait of 15 minutes before an epoch is opened for memory, and rightly removed the test of that wait. But nothing tested its new rule, that one large range opens no epoch.
`memory::series_open_an_epoch_only_if_they_fill_half_…` now does, at 40% and 60% of the budget, with series that stay active. No write fails in that cutover. It uses the toy engine.

## Tests that changed from `025adb94` to `654aba9e`

The same reader compared them, by reading only. Those that are not listed were as strict or stricter.

| Test | Change | Verdict |
| --- | --- | --- |
| `slow_nodes::a_mildly_slow_one_is_found_too_…` | It excused one tick of late writes | **Looser, and restored** for its six seeds. Only added seeds have the excuse. |
| A queue that holds the queries' memory is shed | It went with its rule | **Both are back.** |
| Two of `promotion` and two of `slow_nodes`, which use `half_owning` | Up to 48 writers now all own databases. These keep the earlier rule, by which half do | The same bounds, but **no longer on the default** for their 11 to 24 nodes. The two of `promotion` need a standby that owns nothing, and fail without one. |
| `balance::twelve_writers_own_evenly_…` | New, beside the old case | It allows four more handoffs on the way back than the old one. |
| The simulation's tick | It stays at 275 ms, while nodes now default to 200 | The same bounds, but most of the simulation no longer runs at the default. |
| `a_query_that_is_late_goes_behind_…` | It went with its rule | A test of the new order replaces it. |
| `failover_under_load_holds_writes.py` | An expected failure that now passes was deleted | The simulation covers the bound, but no test in CI has that load on real processes. |

## After 0.5.0

Second readers judged these changed tests, by reading them.

| Test | Verdict |
| --- | --- |
| `a_switch_is_never_taken_for_a_reset` | **Looser.** Its bound on resets [was wrong](ha-order.md), and is now the true restarts, so one that no replica saw could hide a false reset. The comparison with one Prometheus covers only whole runs |
| `each_line_has_the_identity_of_its_own_side_of_the_switch` | **Looser.** The hash of 0.4.0's rows leaves out those with keys or positions. Their new tests imitate old releases with new code |
| The model of OTLP deltas | Adds relabelling, but **drops** resends from pods with no uid whose labels change. Restored as `a_delta_counts_once_if_it_is_resent_with_other_labels_of_a_pod_that_has_no_uid`: totals are exact, and only such resends may be called conflicts |
| The outside check's reading of OTLP replies | It had stopped checking the count of rejected lines beside a repeat. Restored |
| The simulation's `owed_from` | Slightly looser. It judges expiry by the true time, and so excuses only records that have expired |
| `a_follower_that_lags_shows_no_deleted_record`, `lines/agents.rs`, `translation.rs`, `kept.rs` | As strict |

Another reader, who wrote none of them, compared these with their forms in 0.5.0.

| Test | Verdict |
| --- | --- |
| The planner's `assert_paired`, in place of `assert_half_own` | As strict where half own, and it adds the layout where all do. The tests that use it keep their old counts of moves for half |
| The planner's lost zone | Stricter. The old check stays where half own, and each map is also compared with the last |
| `an_owner_that_stops_is_replaced_by_its_standby_alone` | The old case is unchanged. The new one's 7 moves are the fewest that leave nobody with over five databases, given that the standby first takes all four. Its name fits only the old case |
| `the_active_zone_gets_its_databases_back` | Stricter: it also counts the pairs at the start. Both layouts give that zone six owners |
| `flushes_compactions_handoffs_and_dormancy_change_nothing` | As strict. Only its set-up has more writes, all before the first survey |
| Two limits on PUTs a second | The same beside the log's own, and **1.36 a second looser in all,** which is what the shorter tick adds. The bound on latency is unchanged |
| `a_slot_that_is_lost_as_its_writer_dies_…` | It asserted the loss, and is now expected to fail. As strict, since any other count or any report by `fsck` fails it |
| The long checks of `fsck`, and its naming of any damaged object | Stricter: spans must be checked to the end, and a damaged note of a log must be named too |
| The loss of a base, a copy that is killed, a reply that stalls, and a starting node's wait | As strict. Only wording, a signature, a mock's headers and a helper changed |
| The simulated store dates tampered objects at second 1 | As strict. They are as old as before for every rule that goes by age |
| The outside check's `names` | Stricter: part of a file's name no longer passes for it. A message with the whole name was wrongly a failure |
| The outside check's count of refused exemplars | Right. It owes more exemplars than before where only their points were refused. It trusts the message's total, as it did |

## With the fixes of limits

A second reader judged the first three, by reading them.

| Test | Verdict |
| --- | --- |
| `a_service_that_runs_away_on_a_new_owner_…` | **Looser.** It admits exactly 41 streams, and before at most 40 |
| `the_limits_drop_and_relabel_…` | **Looser.** It no longer checks equal shares of a rate, which are gone |
| The dealer's unit test | **Looser.** It allows a refusal on a partial sum |
| `slow_matchers_stop_with_their_query` | **Looser,** with no second reader yet. It allows [400 ms for 200](bugs/test-of-fsck-outwaits-its-flush.md) |
| `a_check_of_a_large_bucket_…`, and the outside check's cures before its timing | No second reader yet |

Three new tests were never seen to fail: those of an import's retries, of its levels, and of late streams' places.

## A second reading of later changes

A reader who wrote none of these compared each with its earlier form.

| Test | Verdict |
| --- | --- |
| `slow_matchers_stop_with_their_query` | **Looser:** 400 ms for 200. Its input and its bound of a twentieth are the original ones, so a missing yield still fails it |
| `a_refused_accept_loss_closes_no_gap_…` | As strict. It restores up to the note, as its comment always said, and runs six seeds. One must still leave two slots out |
| `a_note_that_is_put_back_restores_every_answer` | Stricter, but its fix [was undone](bugs/restored-note-needs-a-command.md), and [no reader can do better](bugs/restored-note-needs-a-command.md) |
| `so_is_one_that_is_put_back_before_any_later_owner` | **Narrower** than the expected failure that it replaces, since its map now has version 3. No test has such a copy at version 4 with no later owner. It also checks `fsck` and the cure. **Since restored** in `sim::old_backups` |
| `a_selector_is_hot_while_another_node_…` | Stricter: the selector must be hot at every step, and the answers are checked as before |
| `history_takes_no_share_…` | **Looser,** as the behaviour is. History may now reach the present unrefused. New series are still refused, and a test of the table bounds the excess |
| The tests of imported deltas | Three moved with their sums unchanged, and those of relabelling are wider. **`so_do_deltas_that_they_also_gave_other_fingerprints` is now [an expected failure](bugs/import-of-deltas-is-not-exact.md#other-fingerprints-in-each-cluster),** with the same deltas and total |

Another reader, who wrote none of them, judged these.

| Test | Verdict |
| --- | --- |
| `every_answer_is_exact_or_fails_whatever_is_damaged` | **Looser.** It runs `accept-loss` for a log whose note is back, and requires that nothing is lost. That steps round an open bug, which has its own expected failure. It must go when that bug does |
| `a_hot_range_gets_a_replica_…` | The same checks and time limit, under a load that grows from 8 clients to 32. It no longer shows that 8 are enough |
| `a_search_just_under_its_limit_stops_after_a_second` | Stricter: it was expected to fail, and has two more stages. It times the thread and not the clock, which is what holds a core |

`loads_that_change_nothing_fail_no_backup` fails without its fix. So do the three simulations of a replaced writer's acknowledgments without its second proof, and the three of later replays without the recorded place of a seal.

## With recorded seals

A reader who wrote none of these judged them, by reading.

| Test | Verdict |
| --- | --- |
| `many_lost_slots_are_given_up_in_one_command` | Another command: it gives `log/all`, and the bare folder must be refused. Otherwise stricter |
| `and_no_later_owner_replays…` | The same bound, with eight seeds and a clean `fsck`. Nodes now restart before the faults end, so it **no longer covers** a flush that lands in flight. It still has no lower bound. **Since restored,** with [both](bugs/slot-in-lost-seals-place.md#if-the-backup-is-lost-too) |
| `a_delta_moves_for_the_stale_marker_of_a_merged_series` | **Narrower** than the expected failure that it replaces. A marker with no pod that is sent after the rules had no test. It has one again, `a_merged_delta_moves_for_a_stale_marker_that_lacks_the_dropped_label` |

## With the upgrade at one point, fenced imports and relabelling by time

A reader who wrote none of these compared every test, checker and model that changed after `a3b33d0d` with its earlier form. Those that are not listed were as strict or stricter, or only follow a signature.

### Weaker without need, and restored

| Test | What it had lost | Now |
| --- | --- | --- |
| `deltas_that_the_targets_rules_merge_…` | Senders that were split between the clusters. That case was exact with no flag | `equal_merged_deltas_of_senders_that_were_split_…` has the old input. The import names them, and with `--distinct-deltas` every total is exact. **The product is worse here,** [on purpose](fenced-imports.md), but not silently |
| `an_import_brings_new_deltas_of_lost_times` | As an expected failure it imported a delta equal to the lost ones. It became ordinary with another value | The old input is a test again, and passes |
| `no_stale_marker_of_either_cluster_…` | The source's marker that lacks the dropped label | Back, and passes |
| `a_delta_counts_at_the_time_of_a_marker_from_before_the_rules` | It passes because the rules no longer reach that time. The refusal remains with `--relabel-older`, and had no test | An expected failure again |
| `a_large_deleted_group_ends_its_series` | The catalog now keeps any former recording rule, so nothing tested a group that it has no room for. Alerts can still lack room | `a_deleted_group_ends_its_alerts_although_the_catalog_has_no_room_for_them` |
| `a_disk_cache_outlives_a_crash_…` | In the new layout its damage broke the second entry's header, so only one damaged block of each file was read | It damages every block and spares the headers, and then the headers too |
| `clocks_that_are_all_a_year_fast_…` | It asked only for the last two days, and no longer for all times | Both must fail by name |

### Changed with the product

| Test | Verdict |
| --- | --- |
| `the_loss_of_a_busy_logs_last_three_seconds_is_noticed` | Right. The promise is 3 s, and 11 slots were that only at the longer tick, which still runs. At the default it loses 15, and so **no longer shows that 2.2 s are noticed,** which notes that come 2 s apart cannot ensure |
| `known_issue_a_note_that_is_put_back_…`, deleted | Right: it asked for what [no reader can do](bugs/restored-note-needs-a-command.md). Its history and its first check live on in `once_a_note_is_back_…`, which ends with the command and all 60 lines. The stall is real, and no test is now expected to fail for it |
| `a_slot_that_is_lost_as_its_writer_dies_…` | Stricter: eight seeds, each either named or short of exactly that slot. **It asserts a silent loss,** which the manual states and [nothing can notice](bugs/last-slot-lost-unnoticed.md#why-no-fix-is-complete) |
| The model `lost_seals` | Stricter. Every earlier history is still allowed. Its one excuse, for an unacknowledged slot, needs a lost backup, which it did not have before. Both new safeguards are shown to be needed |
| `every_answer_is_exact_or_fails_whatever_is_damaged` | Stricter, by the marks and 25 times the seeds in CI. It now also restores a damaged manifest that the cluster has overwritten and still refuses, as an operator would. That could excuse a stall, but no wrong answer. Its `accept-loss` step stays |
| `an_alert_on_a_recorded_series_keeps_its_state_while_that_is_owed` | Right. The condition of `Lasting` holds for 55 s of the 20 that it needs, so the old form asserted the bug. `Lacking` still may not fire, and `stand_ins` compares starts with a run that has no outage |
| `replicas_that_date_a_change_over_a_minute_apart_…`, replaced | As exact, for [the opposite choice](ha-by-window.md#one-ending-although-the-clocks-differ). **With right clocks the answer is now worse:** if one replica loses a target and the series ends within 260 s, an instant selector omits the other's samples of that time. The manual says so |
| `clocks_that_are_all_a_year_fast_…` | Right. A query that was silently short of half the records now fails by name. Nothing is deleted, as before |
| The tests of rolling upgrades: the planner's and the map's raising of a version, two of `sim::rolls`, an alias that an old owner lacks, an old node's subquery, and `rolled` | Right, since [their mechanism is gone](one-upgrade-path.md). `replaced_under_load` keeps the load, the paused node and the resends, and requires old nodes to be shut out. It runs for every release, but not in CI |
| `a_repair_by_the_release_before_shows_…` | It went with its code |
| `but_not_the_manifest_of_an_heir_…`, now three tests | **Looser in one case,** and rightly: a closed manifest whose log is lost too has the bytes of a copy that hides records. It is named, and the command keeps all 20 |
| `restored`, in `tests/upgrades.py` | Since made strict again. **Looser.** It resends deltas in their first order before the reversed one, which steps round [a real wrong answer](bugs/restored-delta-lacks-its-claim.md). That has an expected failure of its own, `restored_delta_counts_twice.py`, and the step must go when the bug does |
| `a_dropped_label_merges_deltas_but_not_gauges_…`, and the imported gauge of one pod | Right, for [a rule that was changed](bugs/dropped-label-merges-counters.md). The counts are exact |
| Expected failures that now assert documented behaviour: twins and whole seconds of lines, equal deltas of one pod, a delta that format 1 stored, a histogram's end, a failed scrape, a search across tenants, and two of alerts | The same inputs, with exact counts. **None of these was fixed:** each test now pins what it used to object to. The two deleted ones of lines had the inputs of a test that stays |
| Prometheus's scripts | They are those of 3.16, and 3.14's no longer run. The eight further exclusions for start timestamps are for new evaluations, and each exclusion must still differ |
| `known_issue_a_database_opens_although_its_log_…` | It now also fails if the replay passes the bound on memory. A fix must meet both |
| `a_damaged_disk_gives_right_blocks_or_none` | As strict. Half of its seeds now reach few blocks, since a broken length ends a file, but the others damage blocks throughout |
| The ledger's `a_rate_is_of_the_last_two_minutes_…` | It rounds rates that were compared exactly, which allows under 1%. Its former expected failure allows 5% where it allowed 10% |
| The page's tests | Stricter. They only gain steps and cases |

### Older tests that are restored

| Test | Now |
| --- | --- |
| The outside check's choice of slots | It spares a log's last 8 for 3 s, as the manual says, and not 11. If their note is damaged too, they are always spared, since the manual then promises nothing. A busy log's last 8 are younger than either bound, so this matters only for slow logs |
| A failover under load, on real processes | `tests/failover.py` has the old load and the old 3.5 s, and runs in CI |
| A hot range | [Eight clients again](bugs/replica-test-leaves-fast-core-idle.md), with a dearer query. The old query left the core under the 75% from which a replica is due |
| A lost standby delays no write | Also on the default layout, where it owns databases too. Writes to the others' databases keep the 500 ms, and took 408 at most in 120 seeds |
| A standby that is appointed as its owner pauses | Also on the default layout. It must take over just those databases that it follows |
| Late databases do not tour | Also on the default layout, where they move 7 times and then stay. Lateness there follows the databases, since their standby has others too |
| Stolen CPU | Also on the default layout, where **it fails** in about one seed of twenty: [an open bug](bugs/second-slow-writer-keeps-its-work.md), with an expected failure. The ordinary test there requires one cordon and no wrong one |

### Two that failed in CI

| Test | Verdict |
| --- | --- |
| `one_sample_each_of_many_series_…` | Its closing query is now sent again after a 503, which a node near its memory may give. The count must still be exact, and the writes, which are its subject, are judged as before. It does not show how soon that node answers |
| `new_files_are_read_from_their_writers_disk_…` | The test was wrong: a task goes to the owner, which wrote its files, so a read from a peer happened only by chance. Only a fourth node answers queries now, and the test waits for compactions to end, since a writer forgets their inputs. Before that wait, 13 of 16 runs side by side had misses or other GETs. **Looser in one point,** with no second reader: a slow read may cost two GETs and not one. Two of 32 runs had more GETs than slow reads, which by reading are hedges. With no slow read there may still be no GET |

## Tests that changed after `9011a1da`

A second reader, who wrote none of them, compared each with its earlier form. Those that are not listed were as strict or stricter.

| Test | Change | Verdict |
| --- | --- | --- |
| Two expected failures of [a source that takes a series](bugs/refused-source-takes-series-at-cutover.md) | They had become tests that either source may go on, with no change of the product | **Weaker, and restored** beside the new ones |
| `nor_do_hourly_summaries_…` | A summary could keep a 15th of the samples, not a 25th | **Weaker,** by [design](half-hourly-summaries.md). It keeps one in 19.6 to 21.3, so the bound is narrowed to a 19th |
| `stop_slow_matchers` | The longest turn is bounded by a 20th of the whole, and no longer by 200 ms too | **Weaker,** and rightly: 200 ms measured the machine. A matcher that gets slower throughout now passes |
| `a_query_across_a_cutover_that_splits_no_range_…` | It waits for a count that keeps to the bounds on calls, where the first calm count had to | **Weaker,** since a node may have an old map. Calls that only the first queries make now pass. Every answer is still checked |
| `a_heavy_query_is_shared_by_time_…` | It asks until one query has both helpers | **Weaker,** since a busy node may seem silent. Sharing that works only now and then would pass. Every answer is still checked |
| `a_request_that_waits_for_48_logs_…` | Its interval is 500 ms, not 334, which keeps its tick at 250 ms | As strict for that tick. The default had no such test, and now has one: p99 is 326 ms, with 10 PUTs a second |
| `a_burst_waits_and_a_standing_overload_…` | A lone query is refused after 1.2 s, not 0.8 | As exact, for [a rule that was changed](room-by-pace.md) |
| The simulation of admission | Its limits and seed are the same | A worker's patience was [chosen with that seed](room-by-pace.md), and two other seeds miss the 99.9% |
| The budget's tests of credit | A full room denies credit to a shape, not to all | As exact, for the same rule |
| `a_burst_of_writes_stops_even_a_flush_…` | It went with [its mechanism](write-priority.md) | Its successors check which threads are lowered. None checks that a write then gets the core |
| `series_come_back_whole_from_several_writers_…` | Labels of several writers are no longer merged | Right. Across writers it checks the round trip, and no longer the bytes |
| `writers_that_start_just_after_the_first_…` | Was expected to fail | Stricter, with six owners. It covers only a founder that does not listen on loopback |

### Earlier ones

| Test | Now |
| --- | --- |
| A task moves to an idle follower; the budget's threshold of half the memory; the least size of a new range; parsers on 48 nodes of which one is slow; `a_promotion_moves_nothing_else_…` | Restored |
| `busy_writers_…` | Exactly 66 ranges, where 48 to 84 were allowed |
| `grow_and_shrink` | It no longer forces equal ranges. Up to 36 databases move, each once, where exactly 36 had to |
| `lasting_steal_…` | All three cases are back, for a planner that has no cordons for steal. It waits 120 s, not 30. With 6 of 24 members affected, none is emptied, where three were cordoned |
| The bytes that a query reads after a cutover | Bounded for one job of a histogram. **One family that is cut over four nodes still has no bound** |
| Four tests of slow nodes | **Not restored.** They still need a loss of CPU that the node can measure |

## Tests that changed after `ab910380`

A second reader, who wrote none of them, compared each with its earlier form. Those that are not listed only gained cases or assertions, or follow a signature.

| Test | Change | Verdict |
| --- | --- | --- |
| The three overloads of admission's simulation | They last 38 s and not 16, since refusals now begin at 30 s | Stricter by a seed, and by clients that time out later. But **weaker, and restored:** nothing checked the first 30 s. The old input is back, and with dear queries [it missed two of its limits](working-off-a-surge.md#a-short-overload-of-dear-queries), by a bug that is now fixed. After that short overload only queries that are *asked* from 2 s after the fall are judged, since the backlog is no longer refused |
| The same, on other seeds | The rule was chosen among equals because it passes seeds 1 and 2 | The limit is unchanged, but [6 of 126 runs miss it](working-off-a-surge.md#ending-a-lasting-overload), and no test is expected to fail for that |
| `queries_that_wait_for_a_very_slow_worker_…` | None, but its 14 s no longer reach a standing overload | **Weaker, and restored:** it also runs for 36 s, with the same 91% |
| `a_burst_waits_and_a_standing_overload_…`, now three tests | While memory is short, two late queries and any rule may wait, where all were refused after 0.8 s | As exact, for [a rule that was changed](working-off-a-surge.md) |
| `the_newest_pass_a_backlog_…` | The newest now also pass queries that have room elsewhere | As exact, for that fix. It has no second reader |
| `in_a_surge_little_more_than_the_excess_…` | Nothing may be refused | Stricter |
| Five tests of a refused source at takeovers and cutovers, two of them expected failures | They became two that require the right source, in more cases | Stricter, but **weaker in one point, and restored:** the two sources' first samples no longer shared a millisecond. The cutover's test now imitates a gateway, and an end-to-end test has the real one |
| A subquery of a pair whose replica returns for two scrapes | Was expected to fail | The same body |
| The end-to-end tests' clock | It never reads a whole second | As strict. Once in 1,000 readings a test met a documented case by chance, which `a_lone_line_on_a_whole_second_counts_again_…` pins with exact counts. **That line still counts twice.** Times that a test derives from the clock can still be whole |
| `a_second_with_more_traces_than_a_reply_may_have_…` | It imports through the low limit and then exports, since an export no longer pages by id | As strict: the same 5,100 rows, through both |
| `keys_may_rotate_and_their_provider_may_be_down` | Six times the requests, half of them forged | Stricter. The bound on fetches is the same |
| `every_read_agrees_with_a_set_of_identities` | Some scans are repeated first, so that pages get sieves | As strict. The repeats draw no random numbers, so the histories are the same |
| `a_label_that_differs_in_any_one_byte_is_told_apart` | Moved to `segments` | The same body |
| `cold_trace_queries_outwait_a_restart.py` | Its spans are two hours old, since it no longer showed its issue with recent ones | It follows what is still open. It never fails for the issue, so nothing guards the case that was mended |
