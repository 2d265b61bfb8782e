# A structural query grouped a span by an event that the other side asked for

**Found by** the outside test of clients. `{ event:name = "retry" } > { event:name = "exception" } | count_over_time() by (event:name)` counted a child with both events under `retry`.

**Cause.** Every filter runs on every span, and a span kept the first event or link that any of them matched.

**Fix.** The filters of a side that is not returned leave no such note.

**Test.** `a_span_is_not_grouped_by_an_event_that_only_the_other_side_asks_for`, which failed before.

**Second fix.** That left a span with one note, so it still showed the left side's event if that side was returned too (`&>`) or had `by` or an aggregate. An alternative of `||` that
failed further on left its note as well. Each filter now keeps its own notes, and they go through the steps with the spans. A span that both sides return shows the left one's.
`a_span_that_meets_several_filters_is_grouped_by_the_event_that_brought_it_out` failed before.

**Cost.** A query is charged 40 bytes a span for each filter on events or links.
