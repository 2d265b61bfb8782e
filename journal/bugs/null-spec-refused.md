# A `PrometheusRule` with an empty `spec:` was refused

**Found by.** A reading of the code.

**How it showed.** A file was refused whole if one resource had `spec:` and nothing under it, as a template gives when all its groups are switched off.

**Cause.** A null was taken for an empty list under `groups` and `rules`, but not under `spec`.

**Fix.** It has no groups. That costs nothing.

**Test.** `a_resource_whose_spec_is_null_has_no_groups`, which failed before.
