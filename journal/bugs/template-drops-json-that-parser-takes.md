# `fromJson` gave nothing for a line that `json` reads

**Found by** a comparison with reports against Loki.

**How it showed.** JavaScript writes `"\ud83d"` when it cuts a string inside an emoji. `| json` gave all of such a line's fields, and `fromJson` gave none.

**Cause.** The stages had a forgiving scanner, and the template used `serde_json`, which refuses half of a surrogate pair.

**Fix.** The scanner moved to the crate `template`, and both use it. Half of a pair becomes U+FFFD in a template, as Go's decoder makes it, and stays a space in a stage.
A document that is cut short still gives nothing. Mending the text before `serde_json` would have kept two readers that can differ again.

The gateway's search for a level field stays apart. It builds no values, and must run on every line that is written.

**Test.** `a_template_reads_each_document_that_the_json_parser_reads` failed before.

**Cost.** `fromJson` takes a few documents that Go refuses, such as one with a raw tab in a string or a trailing comma.
