# An import replaced the samples of a rule that had been moved or renamed

**Found by** an outside test of the manual's move to another region.

**How it showed.** After the move, a recording rule went to another group. The import then copied what the old cluster's rule had given over no input, as a sender's samples. They hid the right ones for good, and it exited with 0.

**Cause.** The target listed only the present rules of living groups, so the import took all earlier times for ones without such a rule.

**Fix.** It lists former rules and deleted groups too. The source's samples stay out after a rule's end as well, since a cluster that never failed has none there.

**Test.** `former::no_change_hides_since_when_a_metric_has_been_recorded`, and the outside test's script.

**Cost.** The list is longer by the former rules.

**Still open.** The catalog keeps a former recording rule for 25 hours, and a former alert for one. A later import copies the source's samples of those. For recording rules, the target's stored series could tell instead, by their `__recorded_by__`.
