# Rules that Prometheus loads were refused

**Found by** an outside test.

**How it showed.** An unquoted `regex: true` or `regex: 404`, an empty `replacement:`, `action: Drop` or a `target_label` with `${1}` had the whole file refused.

**Cause.** Rules were read from a YAML value that already had types, where Prometheus takes any scalar for its text.

**Fix.** Rules are read from the text. Printing the typed value again was weighed, and would have made `1.1` of `1.10` and `7` of `007`. A field with no value is empty, the action's case does not matter, and `target_label` is expanded as `replacement` is.

**Test.** `relabelling::rules_are_read_as_prometheus_reads_them_and_none_is_loaded_that_refuses_everything`.

**Cost.** A rule that replaces makes one more short text for each series that it matches. That was not measured.
