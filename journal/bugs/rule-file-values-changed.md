# A rule file's values were changed

**Found by.** The outside test of clients.

**How it showed.** In a file with a merge key anywhere, the label `version: 1.10` was recorded as `1.1`, and `12e3` as `12000.0`. A null label became
the text "null". Null lists, which `promtool` takes, were refused.

**Cause.** `serde_norway` knows merge keys only in its untyped tree. A document that had any was written out again from that tree, in which
numbers had lost their spelling.

**Fix.** Files are read once, typed, with `serde-saphyr`, which merges as it reads. A document's first key says whether it is a group, a file or a
`PrometheusRule`. Serde's untagged enums and `flatten` could not be used: both go through an untyped tree again. Null is the empty text, list or map.

**Test.** `values_stay_as_they_are_written_and_null_is_nothing`, which failed without the fix.

**Cost.** A second YAML library, as the first still writes. Faults in YAML are worded differently. Values that were stored changed stay so until their
file is loaded again, and series with such labels then get the right ones. A `PrometheusRule` must start with one of its own five keys.

Nine real rule files and 36 odd ones were loaded into d01889f and this build. Two differ for the worse, where the library follows YAML 1.2 and has no option:
a comment with no space before it (`{a: b}#c`) is refused, and a `|` text that ends a file with no final newline gains one. That comparison also showed that
errors had lost the place of the rule, which `serde_path_to_error` now gives.

Those differences were [fixed by another reader](rule-file-syntax-changed.md).
