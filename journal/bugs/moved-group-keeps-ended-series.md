# A moved group kept a series that had ended

**Found by.** The outside test of clients.

**How it showed.** A pod's stale marker came late, and the group then moved. The recorded sum was 200 for 5 minutes, and the source's 100.

**Cause.** A successor learnt the last series by asking the rule again, and by then the answer had changed.

**Fix.** A checkpoint lists a 64-bit hash of each series. When one is missing from an answer, the successor finds its labels among the
stored samples of that time.

**Test.** `a_successor_ends_a_series_whose_source_ended_before_it_was_last_recorded`.

**Cost.** About 20 bytes of text for each series in each checkpoint, before compression. A move no longer repeats each rule's query. A
series that ends just as its group leaves a node of the release before gets no marker.

**What did not work.** Taking all stored samples of that millisecond needs no list, but two groups with one metric name may share their
times, and one would end the other's series.
