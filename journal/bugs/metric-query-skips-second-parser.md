# A metric query skipped a second parser

**Found by.** The outside test of logs and traces.

**How it showed.** `| json msg="log" | line_format "{{.msg}}" | json msg="message" | msg="timeout"` returned 25 lines, and `count_over_time`
of it was 0.

**Cause.** A metric query skips a parser once every label that it wants exists. That is right for parsers that keep the first value, but
`json x="path"` and `logfmt x="key"` overwrite. A log query wants all labels, so it never skipped.

**Fix.** Only parsers that keep found values are skipped. Reading the other shortcuts showed a second one of the kind: `json` stops at the
last wanted field, and so took a field from a nested object that is cut short, which gives no fields in a log query or in Loki. The object's
end is now checked there too.

**Test.** `a_count_is_of_the_lines_that_its_log_query_returns` compares 400 generated counts by label with the lines of their log queries.
The older test of plans compared a metric query with a metric query, so both sides took the same shortcut.

**Cost.** Parsers by expression always run, and a wanted nested field costs one more scan of its object. Not timed.
