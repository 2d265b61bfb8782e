# The outside check misread two kinds of reply

**Found by** [the outside check of 0.5.0](../outside-check-last.md), whose `loss` scenario never ended, and whose `damage` scenario called exemplars lost and phantom.

**Causes.** Both are in the checker.

- A file's name has a dot in it, as in `segments/11-1799486459898-0.f496affe`. `history::names` split text at dots, so no reply ever named a file. Each query was asked again until it counted as `Stuck`, and `accept-loss` was never run.
- Over OTLP an exemplar rides on a point, which the checker assumed is never refused. A damaged database does refuse it. The checker then took `rejected_data_points` for the number of refused exemplars.

**Fix.** A dot is part of a name unless it ends the word. The refused exemplars are the message's total less the rejected points.

**Test.** `a_files_name_includes_what_follows_its_dot` and `a_refused_point_is_not_taken_for_the_exemplar_that_it_carries`.

**Cost.** None to the product. A history keeps only the count that the checker derived, so those from before this fix cannot be judged again for exemplars.
