# A seed that ended before its slot was stored swallowed later samples

**Found by** an outside test with a backfill, a slow store, and another tenant at its limit of series.

**How it showed.** After a planned handoff, samples were acknowledged and no query showed them. Nothing gave an error but `fsck`.

**Cause.** A seed has no sample, so a sweep for room could end it while its record waited for a slot. The freeze then stored the mark that ends the id before the record that defines it.
Whoever replayed that record brought the id back to life and stored samples under it, and queries pruned the id by its end.

**Fix.** The same as for [the labels](second-failover-loses-samples.md): a freeze leaves the marks of such a series for the next. The series are told by their ids and not by a first ordinal,
since labels that are stored again after a loss have old ordinals. A replay also no longer revives an id that the files have already had, which a log of 0.6.0 could still ask of it.

**Test.** `a_seed_that_ends_before_its_slot_is_stored_takes_no_later_samples_with_it`, `a_replay_does_not_revive_an_id_that_the_files_have_ended`, and the model `inherited_series`.

**Cost.** A set of the ids in flight, at each freeze.
