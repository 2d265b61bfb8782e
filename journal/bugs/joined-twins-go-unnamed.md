# Twins of two lines that had each come alone were not named

**Found by** the project's own outside check, in 2 of 1,500 logs.

**How it showed.** The log `x y x y` was sent as `[x]`, `[y]` and `[x, y]`. Two lines counted, and no reply said so.

**Cause.** A request that adds nothing was named only if some line had been at the edge of a longer request. One whose lines had all come alone passed for joined retries.

**Fix.** It is named too, if all its lines are at its own first or last time. Twins in one ordered log can give no other form, so a quiet stream that is read again in longer batches stays silent.
The reason against it had been a collector that joins retries, which [is no longer told of a rejection](split-otlp-resend-is-called-rejected.md).

**No fix is possible for the rest.** With a fine clock, a twin is neither kept nor named if its stream has the very same lines in both requests, or if it equals a line inside an earlier request. Each has the bytes of a retry that was batched anew, or of a file that is read again.
To name those would put a notice on most such resends. The manual states the rule, and a tenant can [refuse such lines](../unidentified-lines.md).

**Tests.** Two new cases of `a_request_of_nothing_but_twins_is_named_by_any_owner_and_so_is_its_retry`, which failed before. `a_twin_that_looks_like_part_of_a_resend_counts_once_and_is_not_named` shows the rest.

**Cost.** A Loki sender that joins two retries of one line each gets the notice.
