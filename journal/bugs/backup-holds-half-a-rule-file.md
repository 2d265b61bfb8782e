# A backup held half of a rule file

**Found by** the outside test of the operator's tools.

**How it showed.** A file with renamed groups was loaded during a backup. In 3 of 20 backups, the restored cluster lacked rules that both files had, or had them twice. `backup`, `fsck` and `restore` all passed.

**Cause.** The 32 objects of groups were each read once, at different moments. The same mistake was in writing them: a run that stopped left some old and some new.

**Fix.** `rules/` is listed again after it is read, and what has changed is read again, until a listing shows no change. No two writes of such an object have the same bytes, so that is one moment.
A run that updates a backup first stores all of `rules/` in one object, and deletes that once each is in place. A restore prefers it.

**Test.** `a_backup_has_the_rules_of_one_moment_although_they_are_being_loaded` and `and_restores_those_of_one_moment_wherever_its_run_stopped` failed before.

**Cost.** A LIST, a GET, a PUT and a DELETE more for a run. A run fails by name if the rules change between each two of 200 listings.

Nodes that are started on an interrupted backup itself, which the manual advises against, do not read that object.

**The first form of the fix** went by ETags alone. Its outside test stored unchanged groups 14 times a second, and no backup ended. An object that is read again now counts as changed only if its groups or intents are. `loads_that_change_nothing_fail_no_backup` covers that.
