# A change had no line in the audit log if its node died

**Found by** an outside test.

**How it showed.** A deletion came into force, its node was killed before the reply, and no log named the request or its author.

**Cause.** The one line was written when the request ended. A deletion is in force seconds before that.

**Fix.** A line `began` is written before the route runs. The former line follows with the outcome, and a random `request` joins the two.

**Test.** `access::a_change_is_in_the_audit_log_before_it_is_in_force` holds the map, so that the request cannot end.

**Cost.** Two lines for each change. Whatever counts them should select those with a `status`.
