# Deleting another metric's series stopped a rule's revisions

**Found by** the outside test of rules. 0.5.0 passes: [the fix that keeps samples whose input is gone](deleting-input-erases-recorded-series.md) brought it.

**How it showed.** A sender of `raw` was 40 s late while `{user="gone"}` was deleted, which matched only another metric. 9 of 13 samples of `sum(raw)` never got its records.

**Cause.** The selectors could not rule out that `raw` had that label. Such times are frozen until an evaluation finds them unchanged, and the late records came first. What had been found unchanged was also forgotten at each restart or move.

**First fix, since replaced.** A deletion of series that does not name its metric first looks up the names that it matches, and stores their hashes. A rule that names other metrics ignores it. A checkpoint holds the times that were found unchanged.
A series that first appears between the look-up and the deletion is treated as if the deletion had come first.

**What was rejected.** Revising the times that a late write touched, whatever was deleted. Writes are known only by database and time, so any late sender would have erased recorded samples.

**Tests.** `revisions::a_deletion_that_finds_only_other_metrics_keeps_back_no_revision` on a real node, and `erasures::nor_after_a_restart`.

**Cost.** Such a deletion makes one more look-up, for 5 s at most, and takes up to 1 kB more in the policy. Checkpoints are about 60 bytes longer for each rule, for a day after a deletion.

**Other series of the rule's metric, and lines.** A deletion now also lists the series or streams that it matches, up to 10,000. It stores at most 48 hashes, of the labels that they all have and of those labels' values.
A rule ignores it if each selector asks for other values of such a label, by `=` or a list. The values' hashes have 16 bits, so they give no deleted text away, and a collision only keeps a sample as it is.
A label that some series lack proves nothing, since a look-up hides those of replicas.
`revisions::nor_does_one_that_finds_only_other_series_of_the_metric` and `…_other_streams` failed before. Each deletion of series or lines costs one more look-up, for 5 s at most.

**What the hashes could not do.** A rule that excluded the deleted series by a pattern or a negation, or the deleted lines by a filter, was still frozen. So was every rule after a deletion of over 10,000 series, and nothing said so.
A pattern needs the deleted labels' text, which must not stay in the policy.

## The deletion asks for each rule

The hashes are gone. Before it is stored, a deletion reads the rules, former ones and other tenants' too, and stores the ids of the expressions that read its records (`recorder/readers.rs`).

- One look-up decides each rule: for one series that passes both the rule's and the deletion's matchers, or one line that passes both pipelines. The store thus applies its own rules for hidden labels, and the deletion's size does not matter.
- Trying selectors on a list of the deleted series was the first plan. It cannot decide a label that the list hides, nor a filter. A list of up to 1,000 series, or else of their names, now only spares most rules their look-up.
- A rule that the deletion has not seen was stored during or after it, and counts as having come after it. So nothing has to say which rules were tried.
- A rule counts as a reader unless it is shown not to be. If the rules cannot be read, or over 200 expressions remain, no ids are stored, and each rule is frozen unless its selectors contradict the deletion's. A deletion of an earlier release has no ids either, so it protects at least what it did.
- The reply names every rule that is frozen, in a header. A 200 with a body would be easier to see, but scripts test for the 204 of Prometheus and Loki, and would then fail only on some data.

**Tests.** `erasures::a_deletion_keeps_back_no_revision_of_a_rule_that_excludes_its_series_in_any_way` was the expected failure, with 100 for 110.
New are `a_large_deletion_names_its_readers_and_all_possible_ones_if_it_cannot_look`, and on a real node `revisions::a_deletion_of_lines_that_a_rules_filter_excludes_keeps_back_no_revision` and `a_deletions_reply_names_the_rules_that_read_its_lines`.

**Cost.** One GET for the rules, and no look-up at all if no rule could read the records. Otherwise a list and one look-up for each rule that it leaves, 16 at once and for 5 s in all. The ids take at most 1 kB.

**A later deletion froze the readers of an earlier one.** A group knew only when it had noticed its last removal. So any deletion made it distrust every time that reached back into an earlier one, which for a long window is all of them.
A checkpoint now dates each of the last 16 deletions that its rules may have read, at about 35 bytes each. An older one counts as noticed with the last removal, which can only keep samples as they are.
Keeping the verified times across an unrelated deletion was the other option, but a retention's removals clear those too.
`a_later_deletion_freezes_no_time_that_was_recorded_after_the_one_that_a_rule_read` failed before, with 1 for 3.

**What stays.** A PromQL rule counts as a reader, and is named, even if the series that it selects ended before the times that it still revises.
