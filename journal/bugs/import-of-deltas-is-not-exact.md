# An import of deltas was not exact

**Found by** the outside test of [two](import-doubles-deltas-sent-to-both.md) [fixes](import-under-drop-labels-merges-deltas.md) of imports. Each case repeated, and its control passed. The causes were read.

| Case | Seen | Cause |
| --- | --- | --- |
| `import-merges-deltas-of-quiet-metric` | 5 for 15, in silence | A metric is known to have deltas only by the metadata of the last 65 minutes |
| `import-doubles-deltas-of-quiet-metric` | 19 for 12, with an error | The same |
| `import-drops-equal-delta-with-other-claim` | 5 for 10, in silence | Values are compared, although the claims differ |
| `import-under-rule-doubles-moved-deltas` | 30 for 21 | Series are paired by the source's labels |
| `imported-sum-doubles-late-deltas`, new with those fixes | 35 for 20, in silence | A sum that the import made has no claims |

**Fix.** The import sends each delta with the source's claim, under a content type that 0.5.0 refuses. The target first copies the source's claims wherever their milliseconds are free, and then settles each delta as it does a sender's.
The sums, the rule of swaps, and the use of metadata to find deltas are gone.

A claim's value, combined with the hash of its series, is the same under any relabelling. By that the import leaves out what the target has, even under other labels.
Deltas from before either cluster's version 4 may have no claim or another. One that could be a copy is left out, and named in an error. `/api/v1/status/claims` gives that time.

**Tests.** Five of `imported_deltas` failed before. Three earlier tests went with the mechanisms that they described. One of those had taken four distinct deltas for two.
A random check sent 600 sums and histograms to two clusters in different orders, in 13 mixes of rules and density. Every total was exact after one import and after two.

**Cost.** One or two more reads for each metric and window, and up to eight more round trips for a request with deltas. In one run, 450,000 samples of deltas took 7.8 s on a test build, and 0.4 s on a release build from before.
Imported deltas now have a sender's limits: several hundred in one series and millisecond are refused, where a sum took any number, and so are those of times at which the target has lost samples. Swapped deltas of 0.5.0 give an error, though their total is right.

## What that left

[An import now fences its times](../fenced-imports.md), which closes all that follows. Late senders are refused, and deltas that may be the target's with other fingerprints are named. The expected failures below are ordinary tests in `imported_deltas`.

No cluster stores a moved delta's own millisecond, or the fingerprint that it had before relabelling. If the delta must move again in the target, the import may put it where its sender will not look. It then counts again if that sender comes later.
The import prints a note when that can happen. In two runs of the random check it was common where the source relabelled, and twice added 2 to a crowded series' total of about 880. `known_issue_a_delta_that_both_clusters_relabel_and_move_counts_once_if_its_sender_comes_later` shows it.

| Weighed | Why not |
| --- | --- |
| Refuse such deltas | Their import is exact, and most history has no sender left. They could never be copied |
| Choose a moved delta's millisecond by what no relabelling changes | It moves every crowded delta elsewhere than 0.5.0 did, so imports from upgraded clusters would have the fault instead |
| Store each moved delta's own millisecond, and each relabelled one's first fingerprint, in a second hidden series | It would be exact for new deltas under equal rules, but changes the format and takes room under the series limit |

None of those three was built. If the source relabels and the target does not, a late sender doubles every delta, since it writes to other series. That is [a retry across a change of rules](retry-across-drop-labels-doubles.md).

### Imports beside live senders

**How it showed.** In the outside test of this fix, under kills, 8 of 44 tenants had 1 or 2 too many. With no kills, 2 of 45 did. Only the target relabelled.

**Cause.** The import guesses a moved delta's own millisecond. It took the longest run of attempts that the delta can have lost, and in a crowd a longer run fits by chance.

**Partial fix.** It takes the millisecond from which most of the series' claims can have come. The same test, with kills, then had 45 exact totals of 45.
`deltas_that_the_source_moved_and_the_target_merges_count_once_if_their_senders_come_later` read 20,060 for 20,000 before. The cost, a table of a metric's claims in the import, was not measured.

**Where that failed.** It does not help if a series' deltas have neighbouring milliseconds. A model of the placing gave these shares of wrong guesses, each among about 60,000 deltas:

| A series' deltas | Longest run | Largest crowd |
| --- | --- | --- |
| Eight in one millisecond | 0.25% | None |
| Eight within 10 ms | 11.2% | 10.6% |
| 20 a second, at random | 2.0% | 2.0% |

No guess can be exact: a delta that moved 5 ms leaves the same kind of claim as one that was dated 5 ms earlier. `known_issue_so_do_those_of_neighbouring_milliseconds` shows it.

### Other fingerprints in each cluster

A delta whose nanoseconds or exemplars are changed on the way to one cluster passes for another delta there. The rule of swaps hid some of those, but lost distinct deltas, which leave the same samples.
The test of that rule is kept as `known_issue_deltas_that_two_clusters_gave_other_milliseconds_and_fingerprints_count_once`.
It stood for a source of 0.5.0, whose fingerprints leave out exemplars. With a real one, the total was right, and the import named the two samples that it left out.
