# Remote write 2.0 filed a summary's metadata under another name

**Found by** the outside test of connectors.

**How it showed.** Beside a summary `watch_count`, the gauge `watch` was said to be a summary too, with the other's help.

**Cause.** A suffix was stripped from every series of a summary, though its quantiles already have the family's name.

**Fix.** A summary's series with a `quantile` keeps its name, as a native histogram does. OTLP and remote write 1.0 name the family themselves.

**Test.** `a_summary_keeps_a_name_that_ends_in_a_suffix` failed before. **Cost.** None.
