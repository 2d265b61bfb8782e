# An import replaced the samples of a rule that had been moved or renamed

**Found by** an outside test of the manual's move to another region.

**How it showed.** After the move, a recording rule went to another group. The import then copied what the old cluster's rule had given over no input, as a sender's samples. They hid the right ones for good, and it exited with 0.

**Cause.** The target listed only the present rules of living groups, so the import took all earlier times for ones without such a rule.

**Fix.** It lists former rules and deleted groups too. The source's samples stay out after a rule's end as well, since a cluster that never failed has none there.

That list lasts only as long as the catalog keeps a former rule, 25 hours, so a later import brought the loss back. Keeping the rules for longer would only have moved the window, and a list of names for good would grow with no bound.
What is at stake is the target's recorded samples, and each of those series has its rule's first time in `__recorded_by__`. So the import also looks those up, over all times. A rule of an early release has no first time there, and counts from the first window in which it has samples.

**Test.** `former::no_change_hides_since_when_a_metric_has_been_recorded`, `import_after_move::nor_does_it_once_the_new_region_has_forgotten_the_rule`, and the outside test's script. The second read 1, 1, 1 for 2, 2, 2 before.

**Cost.** The list is longer by the former rules. An import from a Treering begins with one look-up of labels, and one more for each metric that the target has recorded.

**What stays.** A forgotten rule that never gave a sample in the target, and a forgotten alert, left nothing to tell by. The source's samples of those are copied, and hide none.
