# One lost file of samples stopped a lagging sender

**Found by.** The outside test of the operator's tools.

**How it showed.** After a takeover without the newest file, new samples of a series that was a minute behind got 503 without end.

**Cause.** Without that file no series' newest time is known, so each sample up to the database's newest had to be looked up in it. The look-up's
failure was taken for a change of owner.

**Fix.** A look-up passes over what is missing or damaged, and the sample is stored. Queries of that time fail by the file's name in any case.
Once it is back, readers and compactions keep the older file's value, so a repeat counts once and the first value stays.

**Rejected.** A clear refusal. A 503 stops all of a Prometheus's writes behind that request, and a 400 discards samples that are nearly always new.

**Test.** `losses::a_lost_file_of_samples_stops_no_write_and_keeps_its_values_when_it_is_back` failed before the fix. It replaces a test which
required that such a write fail.

**Cost.** A second, different value for a millisecond that only the lost file has is acknowledged instead of refused, and is not shown once the
file is back. While the file is away, nothing tells that write from a new sample.

An owner that had read the file before it was lost can tell, and [defers such a sample](conflict-with-lost-file-acknowledged.md).

**Reversed** for samples within the lost file's times, which are now [refused by name](../fail-by-name.md).
