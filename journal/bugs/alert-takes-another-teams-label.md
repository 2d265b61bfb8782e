# A team fired alerts with another team's label

**Found by** an outside test of 0.6.0.

**How it showed.** With the selectors `{namespace="cart"}` and `{job="node"}`, a rule fired an alert with `namespace="bank"`.

**Cause.** An alert passed every matcher whose label it lacked, so it passed a selector of which it had no label at all.

**Fix.** An alert that fails one selector needs a label which tells the selector that it passes from that one. Refusing every tested label with another value was the first plan, and would have failed `{namespace="cart", job="api"}`. An alert with `job="node"` still may have any namespace, since the selectors allow just that.

**Test.** `teams::a_teams_rule_fails_if_a_query_would_show_what_it_gives_as_anothers`.

**Cost.** None.
