# A structural query grouped a span by an event that the other side asked for

**Found by** the outside test of clients. `{ event:name = "retry" } > { event:name = "exception" } | count_over_time() by (event:name)` counted a child with both events under `retry`.

**Cause.** Every filter runs on every span, and a span kept the first event or link that any of them matched.

**Fix.** The filters of a side that is not returned leave no such note.

**Test.** `a_span_is_not_grouped_by_an_event_that_only_the_other_side_asks_for`, which failed before.

**Cost.** None known.

**Still open.** A span has one note. So it can still show the left side's event if it meets both filters, and that side is returned too (`&>`), or itself has `by` or an aggregate of a field.
A note for each set that a span is in was not tried. `known_issue_a_span_that_meets_both_sides_is_grouped_by_its_own_sides_event` is expected to fail.
