# A deletion that named another team froze a team's rule

**Found by** an outside test of 0.6.0.

**How it showed.** Deleting `orders{team="bank"}` kept late samples from revising the `sum(orders)` of team cart.

**Cause.** `Removals::eroded` compared a deletion with the expression's selectors alone, and not the group's. So did the search for its readers, as in [the other case](deletion-freezes-another-teams-rule.md).

**Fix.** Both go by `Rule::selection`, which has both.

**Test.** The guard in `worlds.rs` of the rules' tests, which [compares a team with and without another](../a-teams-world.md).

**Cost.** None.
