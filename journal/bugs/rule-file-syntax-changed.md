# Rule files that 0.3.0 took were refused, or meant something else

**Found by.** A comparison of odd files between 0.3.0 and the build that [changed the YAML reader](rule-file-values-changed.md).

**How it showed.** A comment with no space before it, as in `"x"#c`, was refused. A `|` text that ended a file with no last newline gained one.
A `PrometheusRule` had to start with one of its own five keys. The outside test of the operator's tools added `{team: -}`, `!!int 5` and an alert called `Null`.

**Cause.** `serde-saphyr` follows YAML 1.2. Prometheus's reader and 0.3.0's both descend from libyaml, which differs from that in many small ways.

**Fix.** Files are parsed by 0.3.0's parser again, one event at a time. `yaml/` builds the values from those events, with merge keys, with scalars
as they are written, and within the same limits on aliases.

**Test.** `yaml_is_read_as_prometheus_reads_it`, which failed before. The real files and 3,000 mutated ones were loaded into 0.3.0 and this build.
Seven differed, all in what null means, and `promtool` refuses those.

**Cost.** One YAML library fewer, but 400 lines of our own, and calls to libyaml's unsafe interface. Errors name a line and no column.
`!!binary` is refused: Prometheus decodes it, and 0.3.0 did not.

**What did not work.** `serde-saphyr` has no option for either. `serde_norway` and `yaml_serde` parse a whole document before any limit applies,
which takes minutes for 4 MiB of `[`. By its source, `libyaml-safer` panics on a `|` text that ends a file.
