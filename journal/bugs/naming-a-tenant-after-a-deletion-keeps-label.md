# Naming a tenant does not reach its backfill after a deletion

**Found by.** An outside test of the fixes after 0.6.0.

**How it showed.** The backfill was stored with the label that the limits drop, as all such backfills were in 0.6.0.

**Cause.** A load looks for a tenant's oldest sample only if the policy has no terms for it, and a deletion or an import gives it some.

**Fix.** **Open.** Go by the names in the former file. A tenant with a deletion of samples [must still keep its former rules](dropped-label-lets-deleted-samples-return.md).

**Test.** `naming_a_tenant_after_a_deletion_keeps_label.py` is expected to fail.
