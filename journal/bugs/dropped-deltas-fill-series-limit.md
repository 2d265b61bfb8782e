# Deltas that a rule dropped filled the series limit

**Found by** the outside test of suspected bugs.

**How it showed.** A tenant with a limit of 100 dropped 300 series of deltas by a rule. It had no series, and its 30 sound ones were refused as `series_limit`.

**Cause.** Claims were made before relabelling, and are series of a hidden tenant with the same limit.

**Fix.** [Only stored series have claims](dropped-label-merges-deltas.md). Two more ways for a sender to hear of a drop went with it: a dropped delta was refused as `no_sender`, and dropped points were added to `rejected_data_points` whenever anything else was refused.

**Test.** `only_stored_series_have_claims_and_no_dropped_delta_is_called_rejected` failed before, with 9 hidden series and 28 rejections for one of each. **Cost.** None.
