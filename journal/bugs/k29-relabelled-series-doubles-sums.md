# A change of relabelling doubled sums for five minutes

**Found by** an outside test.

**How it showed.** Ten gauges of 1 summed to 20 after `drop_labels: [build]` was loaded.

**Cause.** Nothing ended the series under their former labels, so a query showed those for its five minutes.

**Fix.** A sample of that time also [ends its former series](../what-a-sample-is-stored-as.md#ending-the-former-series), with a marker that makes no series.

**Test.** `identity::random_batches_resends_and_changes_of_labels_store_what_the_plain_way_does_and_double_no_sum` showed 4 series for 3 pods without it.

**Cost.** For five minutes after a change, its tenant's requests are decoded twice, and those with changed series take a second round trip. Between the two, a query can see both series.
