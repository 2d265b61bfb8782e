# A histogram's lower resolution was taken for a reset

**Found by.** The outside test of metrics.

**How it showed.** A native histogram went from schema 3 to 2. `increase` gave 1,026,237, and Prometheus 400.

**Cause.** The earlier sample's zero bucket was widened even to an unchanged threshold. That takes in a bucket which straddles it, and a
threshold that moves counts as a reset.

**Fix.** It is widened only if the threshold rose. Two more invented resets were found beside it. Buckets wholly inside the zero bucket were
compared, which Prometheus skips. And a client that widens its zero bucket takes the threshold from Prometheus's table of bounds, where √2
is 1.414213562373095, one digit short of `exp2`. The threshold then seemed to cut a bucket. A bound within 1e-12 of the threshold now counts
as equal. That one showed when the importer's test compared replies as text.

**Test.** `tests/scripts/histogram_resets.test`. Each of the three cases failed before its fix.

**Cost.** None. Bounds in replies still differ from Prometheus's in their last digit.
