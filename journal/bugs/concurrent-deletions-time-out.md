# Of 200 deletions at once, most timed out

**Found by** the outside test of tenants' limits and deletions.

**How it showed.** On a healthy cluster, 140 got 503 after 60 s, and the bucket gained 20,000 objects, each with deletions' queries.

**Cause.** The map takes one change of the policy a second. In each round every request uploaded a whole policy, and all but one lost.

**Fix.** The changes that wait at one node share a version (`policy/edits.rs`). One that fails is left out, and the others are applied afresh. A node that has lost a round deletes what it uploaded.

**Test.** `hundreds_of_changes_at_once_take_few_versions_and_one_that_fails_leaves_nothing`, in the simulation.

**Cost.** None. Nodes still contend with each other, so deletions through more than about 40 nodes in the same minute can time out. That figure is arithmetic, and was not measured.
