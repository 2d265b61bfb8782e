# A sample lay before its series' first time (fixed)

**Found by** the outside check: after a run under faults, `fsck` said that a file of samples "holds a record that does not belong there". It takes no fault.

**Cause.** A new series gets its first time from the row that adds it. With variants, that row can then be refused, since another variant has a sample at that time.
An earlier sample that came next was the series' newest, and only late samples moved the first time back. It showed if the two lay in different ticks of 262 s.

**Effect.** The sample was stored, and queries showed it while its series lived. By reading, a query that ended before the first tick would have missed it once the series had ended. No release has variants.

**Fix.** A newest sample that is in a new tick moves the first time back too. Files that were written before are not mended.

**Test.** `a_variant_whose_first_row_is_refused_shows_an_earlier_sample`, which failed before with the same error. It covers a promotion and a takeover.
