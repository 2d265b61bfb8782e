# Deleting one team's series froze another team's recorded samples

**Found by** an outside test of 0.6.0.

**How it showed.** A team recorded `sum(errors)`. An operator deleted another team's `errors` while 100 pods were late, and the sum stayed at 11 or 12 for 101.

**Cause.** A deletion knew its readers by their expressions, which teams share, and looked for their records unconfined.

**Fix.** A reader's id covers its group's selectors, and the look-up is confined by them. The new id differs from the old one even without selectors, or the platform's rule would freeze a team's. A deletion that 0.6.0 stored still freezes every rule with its expression.

**Test.** The guard in `worlds.rs` of the rules' tests, which [compares a team with and without another](../a-teams-world.md).

**Cost.** A deletion makes a look-up for each team whose rule may read it, where it made one for each expression. Each counts towards its 200 ids.
