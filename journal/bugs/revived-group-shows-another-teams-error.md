# A group showed the last error of another team's deleted namesake

**Found by** reading the code, while [setting teams' rules apart](../a-teams-world.md).

**How it showed.** One team deleted a group, and another stored one of that name. Until its first evaluation, its recording rule's `lastError` quoted the first team's series.

**Cause.** A group's checkpoints go by its name, and a rule's health in them by the rule's name and labels.

**Fix.** A listing ignores a checkpoint from before the group was stored in place of a deleted one.

**Test.** `teams::a_group_with_the_name_of_another_teams_deleted_one_shows_none_of_its_errors`.

**Cost.** A group that is deleted and stored again has the health `unknown` until it is evaluated.
