# Options of Tempo 3.1 got 200 and the answer to another question

**Found by** reading Tempo's changelog against the API.

**How it showed.** `with(extrapolate=true)` on spans sampled one in four gave the stored count. `q` on a trace by id gave the whole trace.

**Cause.** Handlers read the parameters and hints that they knew, and passed over the rest.

**Fix.** `api/options.rs` goes through all that Tempo's `pkg/api/http.go` and `pkg/traceql/enum_hints.go` had at the start of 2027.

- Hints are a closed list. One that is not known to leave an exact answer right gets 400, so a hint of a later Tempo cannot be ignored again.
- Parameters are not, since proxies and browsers add their own, and the oldest form of search takes any as a tag. `q`, `mode`, `extrapolate` and `instant` get 400 unless their value changes nothing.
- `maxSeries` gives 422 only if the answer has more. Tempo would cut it.

Honouring `extrapolate` needs each span's `tracestate` in the stored counts, and was not built. Parameters that name Tempo's blocks are ignored, since only its frontend sends them to its queriers.

**The first fix refused too much.** It gave `span_pruning=true` 400 as well, having read only the server's side. Since 13.4.0, Grafana's Tempo plugin sends that with every query of the type Trace ID unless the user turns it off,
so none of them worked. Pruning only abridges repeated spans, and the plugin expects that a server may not have pruned, so the trace now comes whole. `a_trace_comes_whole_although_grafana_allows_pruning_by_default` failed before.
Before refusing an option, read what its clients send by default.

**Test.** `an_option_that_would_change_the_answer_is_refused_by_name` failed before.

**Cost.** A query with a misspelt or invented hint, which Tempo ignores, now gets 400.
