# An HA pair's exemplars came back twice

**Found by.** The outside test of clients.

**How it showed.** `query_exemplars` gave two series with the replica label, where `query` gave one without.

**Cause.** Exemplars are stored as log lines under the labels as sent, and their reader knew nothing of replicas.

**Fix.** The reader hides the replica labels unless the selector names one. An exemplar without a time takes each replica's scrape time, so
equal times are not enough: a later replica's copy is dropped if an earlier one has the same labels and value within 200 s.

**Test.** `an_ha_pairs_exemplars_read_as_one_series_unless_a_replica_is_named`.

**Cost.** None measured.

**What did not work.** Listing the replica labels in the stored stream, as series do, was dropped on paper. It changes an exemplar's
identity across the upgrade, and mends nothing that is stored. So the querier's own `--replica-labels` decides.
