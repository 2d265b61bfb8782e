# No import after a move gave a relabelling tenant the right total of deltas

**Found by** an outside test of the manual's move to another region.

**How it showed.** The plain import left out deltas that the copy lacked, and `--distinct-deltas` doubled those that it had.

**Cause.** The copy had the deltas' samples and not their claims, which lie in another database. Under relabelling, the import never took a sample without a claim for the source's in the same place, since senders may share a series.

**Fix.** It does if the target was restored from a backup that reaches that time, and both clusters have the same rules for it. No sender can have stored a delta there without a claim.

**Test.** `deltas::tests::a_restored_sample_without_its_claim_is_the_delta_in_its_place_under_the_same_rules`. The outside test's script makes such a copy with real nodes.

**Cost.** None.
