# `label_replace` read a `$name` otherwise than Prometheus

**Found by** an outside test of clients, beside Prometheus 2.42.

**How it showed.** Where the first group matched `7`, `$1号` gave `7号` and `$01` gave `7`. Prometheus gives nothing for either. `a$é` stayed as it was, and `${}` vanished, where Prometheus does the reverse.

**Cause.** The regex library expanded the template. Its names are ASCII, or anything between braces. Go's are letters and digits of any script, and a number with a leading zero is a name.

**Fix.** `re2::expand` follows Go. LogQL's `label_replace` and the templates' `regexReplaceAll` had the same mistake, and use it too.

**Test.** The last case of `promql/tests/scripts/names.test` failed before.

**Cost.** A query that leant on the difference must write `${1}号`, as in Prometheus.
