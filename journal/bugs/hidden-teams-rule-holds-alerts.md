# One team's slow rule held back another team's alerts

**Found by** an outside test of 0.6.0.

**How it showed.** A team's alert on `errors` did not fire in 60 s, since another team had a slow recording rule of that name.

**Cause.** An alert's inputs were chosen by the selectors of its expression alone.

**Fix.** `Rule::reads` also compares the selectors of both groups. Alerts, stand-ins, rewinds and the wait after an outage all use it.

**Test.** `teams::an_alert_does_not_wait_for_another_teams_rule_of_the_metric_that_it_reads`. The guard in `worlds.rs` of the rules' tests, which [compares a team with and without another](../a-teams-world.md). Half of its seeds slow the other team's queries.

**Cost.** None was measured. It compares matchers only of rules whose metric is read.
