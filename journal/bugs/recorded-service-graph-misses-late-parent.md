# A rule on the service graph missed a parent that began long before

**Found by** an outside test.

**How it showed.** A consumer's span arrived in time. Its producer's, which had begun 30 minutes earlier, arrived 15 s later. Queries then had the call, and the recorded sample never did.

**Cause.** A call is dated by one span and depends on another, of any time. Rules watched only their window and the 15 minutes before it.

**Fix.** A rule on the graph watches the spans of the day before its time, which are all that can be under a day late. Later spans cannot be watched without bound, since each live span would then touch every recorded time.
So no span that starts over 3 minutes after a call has a say in it, in queries too, and rules watch those 3 minutes.

**What was rejected.** A bound on the parent's age in queries. It would drop a queue's edge from the graph just when its consumers fall behind.
The wider watch freezes nothing, or a retention of a day would end all revisions. A parent that expires before its call is a day old can so take that call out of a revision, as before.

**Test.** `span_metrics::a_late_span_revises_the_recorded_call_that_it_completes_whatever_its_own_time`, which fails on 0.6.0.

**Cost.** A parent that starts over 3 minutes after its child makes no call. Such a rule evaluates its last 3 minutes again while spans arrive, and all times since a late span, not only the next 15 minutes.
