# A changed flag let deleted samples return

**Found by** reading two fixes together, before they were released.

**How it showed.** `heap_bytes` was deleted, and a gateway then started with `--otlp-suffixes=false`. A resend was stored as `heap`.

**Cause.** A deletion [holds the former settings in place only if it tests a label that may change](naming-a-tenant-after-a-deletion-keeps-label.md). That asked the rules, and not [the flags that are now dated with them](k39-retry-through-other-flags-doubles.md).

**Fix.** Any label may change if the flags have.

**Test.** `relabelling::a_deleted_sample_stays_refused_once_a_flag_renames_its_metric`.

**Cost.** After a change of flags, a tenant with a deletion of samples may need `--relabel-older` for a backfill.
