# An import of deltas was not exact (partly open)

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

## Still open

No cluster stores a moved delta's own millisecond, or the fingerprint that it had before relabelling. If the delta must move again in the target, the import may put it where its sender will not look. It then counts again if that sender comes later.
The import prints a note when that can happen. In two runs of the random check it was common where the source relabelled, and twice added 2 to a crowded series' total of about 880. `known_issue_a_delta_that_both_clusters_relabel_and_move_counts_once_if_its_sender_comes_later` shows it.

| Weighed | Why not |
| --- | --- |
| Refuse such deltas | Their import is exact, and most history has no sender left. They could never be copied |
| Choose a moved delta's millisecond by what no relabelling changes | It moves every crowded delta elsewhere than 0.5.0 did, so imports from upgraded clusters would have the fault instead |
