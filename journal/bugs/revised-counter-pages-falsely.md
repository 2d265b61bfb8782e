# A recorded counter fell while its sender caught up, and paged

**Found by** an outside test.

**How it showed.** A counter stood at a million and grew by 1 a second. Its sender stalled, and then sent its backlog in order. An alert on a rate of over 100 fired.

**Cause.** Each stretch of the past is revised in its own turn. An older time got newer input than a later one had, and `rate` took the fall for a reset.

**Fix, test and cost.** As for [the ratio](late-sender-resolves-ratio-alert.md). The test has a rule that reads its own samples too.
