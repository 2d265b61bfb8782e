# A dropped label let deleted samples return

**Found by** an outside test of [the rules for a backfill](k18-dropped-label-is-stored-late.md), before they were released.

**How it showed.** Samples were deleted by a label, and that label was then dropped. A resend was stored without it, and so escaped the deletion.

**Cause.** The look-ups for a tenant's oldest sample do not show erased ones, so their times were given to the new rules. That had been seen, and wrongly judged harmless because the resend counts once.

**Fix.** A tenant with a deletion of samples, or a retention by selector, goes by the cluster's oldest record. The databases' accounts of changes keep the times of erased samples. That is decided on the policy that the change replaces, so a deletion during the search counts too.

**Test.** `relabelling::a_deleted_sample_stays_refused_once_its_label_is_dropped`.

**Cost.** Such a tenant's backfill may need `--relabel-older`, as in 0.6.0.
