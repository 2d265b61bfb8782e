# Two loops of the span reader had sizes that a client chose

**Found** by reading, while fixing `bug-traceql-group-keys-memory.md`. Both were then shown by tests, not on a cluster.

**A key that a resource repeats.** A column had each of its values for each span. A resource with `service.name` 20,000 times, over 10,000
spans, made one count allocate past 1 GiB before it was refused. A column now has the first 16 values of a resource's or scope's key. Conditions and groups read only
the first, and a trace by id has them all. A tag look-up can miss the seventeenth value of one key in one resource, which OTLP forbids.

**Thousands of conditions.** Storage ran a whole prefilter over a batch without a pause, so a query of 1,500 patterns held its thread long
after it was cancelled. A prefilter now has at most 128 tests, and evaluation, which can be stopped, judges the rest. The reader also gives
way after each column of a result.

**Tests.** `a_key_that_a_resource_repeats_is_not_read_that_often_for_each_span` and `an_abandoned_query_of_thousands_of_patterns_stops_too`
both failed before.

**Cost.** A search with over 128 alternatives uses no index.
