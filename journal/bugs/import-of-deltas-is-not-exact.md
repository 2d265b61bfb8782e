# An import of deltas is still not exact (open)

**Found by** the outside test of [two](import-doubles-deltas-sent-to-both.md) [fixes](import-under-drop-labels-merges-deltas.md) of imports. Each case repeated, and its control passed. The causes were read.

| Case | Seen | Cause |
| --- | --- | --- |
| `import-merges-deltas-of-quiet-metric` | 5 for 15, in silence | A metric is known to have deltas only by the metadata of the last 65 minutes |
| `import-doubles-deltas-of-quiet-metric` | 19 for 12, with an error | The same |
| `import-drops-equal-delta-with-other-claim` | 5 for 10, in silence | Values are compared, although the claims differ |
| `import-under-rule-doubles-moved-deltas` | 30 for 21 | Series are paired by the source's labels |
| `imported-sum-doubles-late-deltas`, new with those fixes | 35 for 20, in silence | A sum that the import made has no claims |

Only the last has a test, `known_issue_deltas_that_were_added_up_count_once_if_their_senders_come_later`. The fix that brought it stays, because the old bug was a silent loss.

Sending each delta with its fingerprint, for the target to claim as it does a sender's, would replace all of this comparing. It has not been tried.
