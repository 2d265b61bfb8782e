# A team's rule took the place of the platform's series

**Found by** an outside test of 0.6.0.

**How it showed.** A team recorded `up` with `__replica_labels__` naming `team`. Queries dropped that label and merged the series with the platform's, whose alert resolved.

**Cause.** A rule's series were judged by their stored labels, and not by those that a query shows.

**Fix.** A series or alert that lists a tested label as a replica's is outside the selectors (`hides_team`), from a rule or a sender. Refusing all labels that begin with `__` would also have failed rules that record both replicas of a pair.

**Test.** `teams::a_teams_rule_fails_if_a_query_would_show_what_it_gives_as_anothers`.

**Cost.** None.
