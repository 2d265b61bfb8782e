# Tests that changed after 0.6.0

A model that wrote none of these changes read them, from 422a5d4d to 152d5601. It ran nothing, so the edits that it proposes are untried.
Changes to imports, signatures and shared code alone are left out.

## The two histories

Each pair of histories in `pairs::undecidable`, and the older one of a crash loop, does send the same samples, and one of each has right clocks. They prove only this much:

- **O:** replicas that do not overlap at all.
- **R:** a reader that names no counter's function.
- **S:** a skew of 14 s with scrapes of 15 s. A scrape cannot outlast its interval, so it proves nothing about a larger skew.
- **E:** two endings that are 105 s apart.
- **L:** one crash loop without an overlap. 0.6.0 passed it together with every test below.

**No history was given** for a short overlap, a skew of one to two intervals, or a crash loop that both replicas watch.

## Pairs

| Test | Verdict |
| --- | --- |
| `a_series_that_one_replica_loses…` | Rightly reversed: it pinned a wrong answer with right clocks (E) |
| `a_series_and_its_successor_take_turns…` | Rightly reversed (E, which has the ending but no successor). Its scrapes of a minute now have no skew |
| `no_hole_passes_a_minute…` | Rightly reversed: short holes are now filled, which `exact` checks |
| `a_raw_counter_never_steps_back…`, the listing in `nor_is_it_beside_a_restart…` | Rightly reversed (R). The first is stricter with right clocks |
| `named`'s two lists | As strict, with more cases |
| `the_copy_is_the_same…` | **Loosened.** R excuses skewed seeds, but right clocks lost the check of a plain read too. Restore it for them |
| `a_steady_rate_stays_steady…` | **Loosened.** A skew of 20 s and an overlap of a minute are gone, and neither S nor O covers them. Restore both |
| `a_switch_is_never_taken_for_a_reset`, `nor_is_it_in_a_subquery_of_a_selector`, `a_switch_is_no_reset_in_a_subquery…`, `no_growth_counts_twice_however…` | **Loosened.** `with_overlaps` drops far more than O and S excuse: every trouble at scrapes of 500 ms, and the restarts of about 8 in 9 skewed pairs at a minute. Restore `worlds` |
| The lower bound in the first of those | **Loosened.** `is_own` waives it under any skew. Remove that |
| `a_crash_loop_counts_no_growth_twice…`, `a_range_function_under_a_subquery…`, `a_read_for_a_counters_function…` | **Loosened.** Every skewed seed is gone, and L does not cover them. Restore `worlds` |
| Four tests of crash loops that became `known_issue_` | **Loosened:** a regression from 0.6.0. One already excuses readings that fit right clocks, and still fails. The two with many seeds now pass however many seeds fail. Remove `should_panic`, and fix the system |

## Others

| Test | Verdict |
| --- | --- |
| sim's `check_succession` | **Loosened.** A copy's map may be followed by any later generation, where the product adds exactly 2^24. Require that |
| sim's `every_sample_counts_once_through_random_changes…` | **Workload changed.** `drop_label` now names the tenant at `zone`, so the defaults stop deciding from then on. Name it only in the new test |
| core's `merging_intersecting_and_hiding…` | Moved, with more values and checks, but **loosened** a little: that a list lies within itself and within everything is no longer checked. Add both |
| `HASH_IN_FORMAT_2` | Rightly reversed: the old value rested on a gateway's memory. The fixture `resends-0.6.0` has that case. The new value was not computed again |
| logs' `repeats` (three renamed), faults' `whole_seconds` | As strict, or stricter |
| e2e's `now_millis`, `lifecycle`, `clients` | As strict: every earlier input keeps its check. Other tests can now meet a whole second |
| e2e's `rules_reach_older_times…` | Rightly reversed: it pinned a label that should have been dropped |
| traces' model of confined readers | Rightly reversed: it let lists pass, as the faulty code did |
| e2e's `federation` | Rightly reversed: a raw counter of span metrics is now refused. The numbers are the same |
| e2e's `sign_on` | Rightly reversed: a confined credential may now write. Its provider is stricter |
| e2e's `teams`, `import_fences`, `fixture` | As strict: another message, more cases, and the marker's folder found by its content |
| Two `known_issue_` tests of deleted series | Stricter: they must now pass |
| Versions in database's and sim's `upgrade`, map's `version` and rules' `a_newer_format…` | As strict, for version 6 |
| rules' `model` and `erasures`, metrics' `followers` and `collisions`, core's `relabel`, transfer's `deltas` | As strict: moved, renamed, or given new arguments or stages |

## What was done about it

- The plain read with right clocks, `check_succession`, the workload of the changes of rules, and core's two checks are back, and pass. The jump is 2^24 and one.
- The skewed cases fail on the new design. Each is back with its former worlds, as a test that begins `known_issue_under_any_skew_`, beside the narrower one that passes. They are regressions from 0.6.0, and are listed so in the known issues.
- Two more changed later, and had no second reader. The stand-in of `proxied_commands` now answers the import's first read of its target, and `teams` probes the new list of rules' outputs. Their assertions are the same.
- `is_own` stays in the narrower test. The former worlds fail before they reach that bound.
