# A stored group of 4 KB took a node past its memory at every start

**Found by** an outside test of 0.6.0.

**How it showed.** Its 40 rules had 64 selectors with patterns such as `\pL{20}7`. A node with 1 GiB passed 1.5 GiB.

**Cause.** Each rule compiled its group's selectors, about 1 MiB each, and kept its copy uncharged.

**Fix.** A group's selectors are parsed once and kept uncompiled, with an outline by which rules are compared. An evaluation compiles them and is charged. They may compile to 8 MiB. The rules of a stored group that is past a limit show that as their error, and its team can still replace it. See [a team's world](../a-teams-world.md#selectors).

**Test.** `teams::a_stored_group_whose_selectors_are_past_a_limit_fails_until_its_team_mends_it`.

**Cost.** The same request now gets 400, and the node peaks at 93 MiB. An evaluation looks each pattern up in the cache of patterns.
