# A querier whose listings failed never started its share of new groups

**Found by** the outside test of the operator's tools. d01889f has it too.

**How it showed.** LISTs failed for one node of three. Of twelve groups loaded through another, four recorded nothing and showed `unknown`.

**Cause.** A node learnt which objects of rules had changed only by a LIST, and it kept its share of the groups, as [it is not cordoned](unlisting-node-keeps-databases.md).

**Fix.** If the listing fails or takes 5 s, the node reads all 32 objects, whose names are fixed. Its own API still answers 503.

**Test.** `a_querier_that_cannot_list_runs_its_share_of_new_groups`, which failed before.

**Cost.** 32 GETs for each change of rules, and each periodic look, while listings fail.
