# A template's `gt` and `ge` held for a missing field

**Found by.** The outside test of clients.

**How it showed.** `{{ if gt (fromJson __line__).ms 500.0 }}` marked every line that had no `ms`. 0.3.0 marked none of them.

**Cause.** For NaN's sake, `gt` and `ge` had become the negations of `le` and `lt`, as in Go. Nil counted as unordered too.

**Fix.** As in Go, all four fail for nil and for booleans, and the line gets `TemplateFormatErr`. `eq` and `ne` take both, as before.

**Test.** `a_missing_or_null_field_has_no_order`, which failed before.

**Cost.** Such lines have an `__error__`, as in Loki, where 0.3.0 gave false. A metric query over them needs `| __error__=""`.
