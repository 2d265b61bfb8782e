# Tag look-ups read only the first span set of their query

**Found by** the outside test of logs and traces: the values for `{A} || {B}` were those of `A`.

**Cause.** The parser for half-typed queries read one pair of braces, and stopped. So `&&`, structural operators, later stages and a
leading parenthesis were dropped too, and so was all that followed a half-typed token. The generated test cut the leading parentheses
off its queries, and compared only two servers with each other.

**Fix.** The ordinary parser has a lenient mode, which leaves out an unfinished condition or stage and goes on. Names and values are
those of the spans that the rest returns. A query past a limit, or with `parent`, is now refused: its condition used to be dropped.

**Two more, found by the new tests and by reading.**

- Storage stopped at `limit` stored values, of which an array is one, whatever it adds. `[]`, `["a"]` and `["a", "a"]` used up a limit of 3,
  and the reply of one value looked complete. The worker now asks again for more.
- An unscoped tag listed the span's and the resource's values if storage could judge the condition, and otherwise only the span's where it
  had both. It now lists both.

**Names outside the range.** The docs said that names without `q` may come from spans beside the range. The new test has 200 rare keys
and random ranges over eight layouts, and finds none, so the caveat is gone.

**Left as it is.** Past `limit` the choice of values is arbitrary. The least values would take a scan of all retained spans for each
keystroke in Grafana, which sends no range by default. A reply with fewer than `limit` values is complete.

**Tests.** `tag_look_ups_list_what_the_returned_spans_of_the_range_have` and `arrays_of_the_same_values_do_not_use_up_a_limit` both failed
before. `half_typed_queries_keep_their_complete_conditions` has the unfinished forms.

**Cost.** A query of several span sets may read whole traces. It travels as a new kind of task, which a node of the release before refuses.
