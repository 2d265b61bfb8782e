# Samples that the series limit refused were never recorded

**Found by** an outside test.

**How it showed.** A tenant was at its series limit for 30 s. Once the limit was raised the rule was `ok` again, and those 30 s stayed empty.

**Cause.** A write counted as done after any refusal but `damaged` and `conflict`. Refused *queries* were kept for later, but only the first query of a time, only for one more try, and only in the evaluator's memory.

**Fix.** One set of holes for each rule (`recorder/holes.rs`) takes every time whose query or samples were refused, and loses it only when that time is stored.
The holes are tried once the present is stored, and then at doubling waits, so a past time that always fails costs a few queries. Checkpoints hold them, and the rule's health names them.

**Tests.** In `holes`: `times_that_the_series_limit_refused_are_recorded_once_there_is_room`, `times_that_are_refused_while_the_present_is_stored_are_named_until_they_are_recorded` and `a_revision_whose_query_passes_a_limit_is_made_later`. All failed before.

**Cost.** A rule stays `err` until its holes are filled. A checkpoint has up to 8 stretches and one message more for each such rule.
