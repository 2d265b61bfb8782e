# Rules that were loaded before a tenant's first sample missed its import

**Found by** an outside test.

**How it showed.** Another tenant had a sample already, as when tenants migrate one after another. The imported history kept the label that was to be dropped.

**Cause.** New rules started after the newest sample of any tenant.

**Fix.** For a tenant that the limits name, look-ups find its own oldest sample, and with none the rules hold for all times. Naming a tenant for the first time does the same for the rules that it inherits. See [the same fault for late samples](k18-dropped-label-is-stored-late.md).

**Test.** `relabelling::rules_reach_the_times_before_a_tenants_oldest_sample`.

**Cost.** A load that first names a tenant takes the two steps of a change of labels, if the block `limits` has ever changed labels.
