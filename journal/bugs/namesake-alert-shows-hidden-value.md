# A team read a hidden alert by giving its own the same name

**Found by** an outside test of 0.6.0.

**How it showed.** A team's new rule listed the platform's alert of that name, with its value and annotations, for as long as the rule waited for an input.

**Cause.** `Shared::adopt` copied every namesake's alert that had the labels which the new rule found.

**Fix.** A rule goes on from another's alert only if it may inherit from that rule, or may read the alert in `ALERTS`. Unless it sees all that the other saw, it takes only the alert's times, and keeps its own value and annotations. See [a team's world](../a-teams-world.md).

**Test.** `teams::a_teams_alert_goes_on_from_a_namesake_only_if_the_team_may_see_that`, and the guard in `worlds.rs`.

**Cost.** An alert without the team's labels begins anew when its rule moves from the platform's group to a team's.
