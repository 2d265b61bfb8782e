# One dashboard was judged wrong in a surge

**It can no longer be traced, since its query was not kept. A fault of the checker fits all that is known and is fixed, but nothing proves that it was this one.**

In one of three runs of `NODE_CORES=2 SHORT=1 scripts/incident` on 85e5907f, the benchmark judged one answer wrong between seconds 30 and 70. Nine nodes joined then, a new epoch began, and series came in waves.
The audit was exact. Only the run's table was kept, so the query is not known. A wrong answer now goes whole into the record, the figures and that table, as `wrong_answers_stay_whole_in_the_record_and_the_figures` tests for the first two.

## Two pods of one name

No run on nodes of one core showed it, which was taken to point to a race between threads. But those runs also have half of the pods. A pod's name ends in five random letters, so two pods of a large service can share one.
The panel `{pod="…"}` of lines expected those of one pod, and would call the other's wrong.

| Scale | Pairs of pods with one name |
| --- | --- |
| 0.0625, for nodes of one core | None |
| 0.125, for nodes of two | Two, from seconds 55 and 60. Both are in services that the incident is about |
| 1 | 21 |

That fits the scale, the time, the single answer and the exact audit. Against it: by arithmetic, such a pod is asked for in 2% of runs, and before second 70 in 0.3%. Among nine runs that is 3%.

The check now expects the lines of every pod with the name. `the_lines_of_a_pod_include_those_of_another_with_its_name` asks for both pairs.

## Records that senders dropped

A full-size run that collapsed printed 19 wrong answers. Its senders first gave up on samples that were due at second 266, and every wrong point lay between seconds 267 and 331. The checker took a dropped batch for an acknowledged one.
Which pods were dropped was not logged, so this rests on times and not on values. Dashboards are now checked only up to the first dropped batch. The first run dropped nothing, so this does not explain it.

The same accounts for an overloaded run on 4bef4bdb whose audit "found 0" samples and lines after senders gave up. The audit credits only counts that are exactly right, and each covers so many pods that a few drops spoil all.
That run's logs were not found, so it shows neither a loss nor that there was none. Such an audit now says `cannot_judge`.

## The search in the product

| Tried | Result |
| --- | --- |
| Six more runs of the first 76 s, on the same commit and kind of machine. Two were cut short after 64 s | None wrong |
| 27 surges of later commits | 171,001 answers, none wrong |
| Eleven readers of two hot selectors, with 309,000 new series, 6 scalings and 11 stops | 15,553 answers, none wrong |
| Four full-size surges on machines of four cores, in which many queries failed | 276,749 answers, none wrong |
| [Five runs](../../experiments/many-answers) of nodes with four cores' threads, which shared two cores, with joins, leaves, cutovers and a flush every 15 s | 66,975 answers, none wrong |
| Four readers on other threads beside new series, late samples, flushes, compactions and cutovers: `readers_on_other_threads_see_all_that_was_acknowledged_before_they_began` | Passes |
| Readings of hot selectors, the unflushed tables, the result cache, lazy unpacking, reads across a handoff, span counts and ribbon filters | Nothing found |
| New seeds of the simulation | [A follower's table that was no exact copy](reopened-follower-misses-freeze.md). It takes a removal of records, and gave no wrong answer |

Three paths had no test with threads, and the outside check had missed a fault that was planted in one of them. Each has one now. They found nothing in the product, and caught each planted fault in every run, on three cores:

| Path and test | Planted fault | Runs |
| --- | --- | --- |
| The result cache: `readers_that_share_cached_results_see_all_that_was_acknowledged_before_they_began` | A reader takes the result of a run that began before it came | 10 |
| | The changes are surveyed again after the steps are computed, and so vouch for a write that they missed | 10 |
| Lazy unpacking: `a_read_during_unpacking_has_each_acknowledged_record_once_and_in_order` | A view is given before the backlog is unpacked | 5 |
| | A record leaves the backlog before it is applied | 5 |
| Span counts: `stored_counts_of_spans_stay_exact_beside_late_spans_resends_and_compactions` | Minutes with unflushed spans are not read | 10 |
| | Minutes in which two segments share a span are added | 10 |

The test of unpacking has a toy table behind the real backlog. That of span counts at first passed without using any count, which only its check of the spans read showed: resends in every stretch had opened every segment.

One more run of the experiment never ended. It had 12 epochs and 119 databases, with the nodes and the store on two busy cores. Writes stopped at second 183 and were still stopped three minutes later.
The store had served 386,000 GETs of slots and 63,000 listings, and nodes of 2 GiB had grown to 2.9 GB with 54 MB of samples in the tables of one. It was not traced, and resembles [the collapse when short of cores](collapse-short-of-cores.md).
