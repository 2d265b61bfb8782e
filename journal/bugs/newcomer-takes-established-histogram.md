# A newcomer took a histogram from the pod that had it

**Found by** an outside test, before any release had the bug.

**How it showed.** With `drop_labels: [pod]`, a histogram's owner was killed, and a second pod arrived with one more bucket. The first pod's later samples were refused as `collision`, and the stored counter stepped from 1000 to 5.

**Cause.** [The source with the eldest sibling](colliding-pods-split-a-histogram.md) could take any of the others. An owner knew only the siblings that it had added itself, so after a replay the newcomer's extra bucket was the eldest.

**Fix.** A series can be taken only if the owner saw its source get it while another had the eldest sibling, and only for a query's lookback from then. An established source gets nothing anew, so an owner that has forgotten takes nothing from it. Nothing counts as got anew within a lookback of an epoch's start, since the source may have had it in the epoch before.

Two stored facts looked as if they could say which sibling is older (both only reasoned). First times are kept in ticks of 262 s, which is too coarse. Ordinals are exact, but a cutover deals them again in another order.

**Test.** `collisions::a_newcomer_with_one_more_bucket_takes_no_series_from_an_established_pod` and `…_at_a_cutover`. Both failed before.

**Cost.** A map entry of 24 bytes for each series whose eldest sibling has another source. Speed was not measured.

**What stays.** Two pods that split a histogram across a takeover, or within five minutes after a cutover, each keep their part.
