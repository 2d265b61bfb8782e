# A rule over 30 days was never revised in a new cluster

**Found by** an outside test.

**How it showed.** With the default retention, `sum_over_time(errors[30d])` never took in a sender that was 20 s late. `[29d]` did.

**Cause.** A time was frozen if its window reached below the floor, whether or not a record had ever lain there.

**Fix.** The databases' marks tell the first time that was ever written, and nothing expires before that. The same goes for a tenant's own retention.

**What is left.** The marks are a database's, and a deleted epoch leaves none. So once any records of the rule's databases are as old as the retention, such a rule is frozen, even if its own input is younger.
To prove more, a rule would have to look at its input below the floor before that expires. Where its input does expire, no revision could be right.

**Test.** `erasures::a_window_that_reaches_past_the_retention_is_revised_while_nothing_has_expired`, which failed before.

**Cost.** Such rules are revised like any other, with the queries that this takes.
