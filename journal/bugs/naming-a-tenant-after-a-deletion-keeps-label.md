# Naming a tenant does not reach its backfill after a deletion

**Found by.** An outside test of the fixes after 0.6.0.

**How it showed.** The backfill was stored with the label that the limits drop, as all such backfills were in 0.6.0.

**Cause.** There were two. A load looked for a tenant's oldest sample only if the policy had no terms for it, and a deletion or an import gives it some.
And any deletion of samples had the tenant go by the cluster's oldest record, [so that resends would still match it](dropped-label-lets-deleted-samples-return.md). The cure that was first proposed ended only the first.

**Fix.** A load goes by the names in the former file. A deletion or a retention holds the former rules in place only if it tests a label that some rule may change. Otherwise a resend matches it under any of the rules.

**Test.** `relabelling::rules_reach_the_backfill_of_a_tenant_that_is_named_after_a_deletion`, which also resends a deleted sample.

**Cost.** A load reads the former file's names. After a deletion by the very label that is dropped, a backfill still needs `--relabel-older`: a deleted sample's resend and a backfill look alike once that label is gone.
