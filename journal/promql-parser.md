# PromQL's parser: our own, not `promql-parser`

**Problem.** A bad query must be refused with its position and cause, warnings point at a place in the query, and every
stable evaluation of Prometheus 3.14's test scripts must pass. The plan was to build on the `promql-parser` crate.

**Measurement.** `experiments/promql-parser` feeds each query of the scripts to version 0.11.2.

| Script | Refused | Why |
| --- | --- | --- |
| `extended_vectors` | 135 of 169 | `anchored`, `smoothed` |
| `native_histograms` | 110 of 522 | the `</` and `>/` operators, which need no feature flag |
| `duration_expression` | 51 of 59 | arithmetic in durations |
| `info` | 5 of 42 | its second argument is checked as an ordinary selector |
| `aggregators`, `functions` | 2 | strings that are not UTF-8, where the script wants an error anyway |
| All | **303 of 2,089** | |

Its errors have no position, and `x + ` gives only "invalid promql query". A typical query takes it 31 µs, which would have been fine.

**Options.**

- *Use it, and exclude what it lacks.* Fails a stable feature, and the positions.
- *Rewrite queries before handing them over*, such as `</` into a made-up function. That needs a lexer and operator
  precedence, which is most of a parser, and still gives no positions.
- *Fork its grammar.* The same work, plus a parser generator in every build. Not built.
- *Recursive descent.* About 1,000 lines with the tree and the type checks, and 200 more for `format_query`. Chosen.

**What owning it gave.**

- Nesting is counted while parsing, so no tree is ever deep enough to overflow a stack, even when it is dropped.
- Operators form a flat chain. With a binary tree, a generated rule of 2,000 `or`s is 2,000 deep, and a nesting limit must
  either refuse it or be too high to protect anything.
- Duration formulas are worked out during parsing, so nothing later knows that they exist.

**Cost.** New syntax in Prometheus must be followed by hand. Its test scripts show what is missing.

**Regular expressions** are Go's, and Rust reads some of them differently: `/api/{id}` is an error, `\d` matches Arabic
digits, `[a&&b]` is an intersection. `treering_core::re2` translates once for all three languages. It also checks that
parentheses balance: the first matcher wrapped a pattern in `^(?s:…)$` as text, so `a)|(b` escaped its anchors.
