# One team's new rule ended another team's recorded series

**Found by** an outside test of 0.6.0.

**How it showed.** Two people used one template. One edited her copy as the other loaded the unedited one. His rule wrote an end into her series, and her alert resolved.

**Cause.** A rule's successor was chosen among all the tenant's rules, by expression, group and labels.

**Fix.** `Holder::may_inherit` decides every such relation: where a rule begins, whose series it ends, and how long an end waits. A rival counts only for series within its selectors.

**Test.** The guard in `worlds.rs` of the rules' tests, which [compares a team with and without another](../a-teams-world.md).

**Cost.** A rule that moves from a wider group to a narrower one of another name begins when it is stored, and not where the old one ended.
