# An import dropped native histograms, and reported success

**Found by.** The outside test of the operator's tools.

**How it showed.** From Prometheus 2.42, no native histogram was copied, and the command said "All samples are stored."

**Cause.** That release ends a series at its first histogram in remote read's reply of samples. So floats after a histogram were lost too.

**Fix.** Releases 2.40 to 2.43 are asked for chunks, which the importer decodes. Only 2.42 was run. That 2.44 sends histograms as samples is
from memory of its changelog, and the outside test imported them from 2.53. Other sources are read as before, since later releases add
encodings that this decoder would not know. No maintained crate that decodes histogram chunks was known.

**Test.** `native_histograms_are_imported_from_a_prometheus_that_sends_them_only_in_chunks`, against a real Prometheus: integer and float
histograms, resets, stale markers, and a series that changes kind.

**Cost.** One more request, to `status/buildinfo`. A source that refuses it with anything but 404 stops the import.

**What did not work.** Failing on a series without samples was the first idea. Prometheus also sends those when a chunk overlaps the range
and no sample does, and a mixed series is not empty.
