# An OTLP histogram that ended kept its `_sum` for five minutes

**Found by** reading the code. A point with no recorded value has no sum, and a histogram without one gets no `_sum` sample. So `_count` got its
stale marker and `_sum` did not.

**Fix.** Such a point always marks `_sum`. Its `_bucket` series are marked only for the bounds that it states, since a gateway knows no others.

**Test.** `a_histogram_with_no_recorded_value_ends_its_sum_too` in `ingest`. **Cost.** A histogram that never had a sum gets a series of one marker.
