# A sample that conflicted with a lost file was acknowledged, and later hidden

**Found by** a reading of the code. [The fix that let a lagging sender past a lost file](bug-lost-file-blocks-new-samples.md) had caused it for files of
samples, so no release has that case.

**How it showed.** While a file of samples or of labels was away, a second value for one of its milliseconds got 204. Once the file was back, only
the first showed. OTLP deltas rely on the refusal to find a free millisecond.

**Cause.** A look-up passed over what was missing or damaged, and took the sample for new.

**Fix.** Such a row is *deferred*: its request gets 503 with the file's name, once its other rows are stored. Requests that were joined with it
succeed, and the tenant is not slowed. After a minute the gateway refuses such rows as `damaged`, as it does for a database that cannot be opened,
since a Prometheus sends nothing else until it has an answer. With labels lost, the files of samples still tell whether any series of the row's
family and group has that millisecond, and only then is it deferred.

**Test.** `losses::a_lost_file_of_samples_defers_only_the_samples_that_it_may_contradict`, `lost_labels_defer_only_the_samples_that_their_series_may_have`,
and on a real node `damage::a_sample_that_a_lost_file_may_contradict_waits_until_the_file_is_back`.

**Cost.** Such a row waits for a minute, and is then refused unless the file is back or given up. A gateway of 0.3.0 refuses it at once.

**No fix is possible after a takeover without a recent file.** A lagging sender's new sample within that file's times, and a conflict, then leave the same
bytes. The first attempt deferred both, and so brought back the lagging sender's bug: its script failed again, and its sound samples were refused. That
was undone for this case, so both are stored. `known_issue_an_heir_without_the_newest_file_stores_no_conflict` is expected to fail.

**Rejected.** Storing each series' newest time a second time at every flush: it takes a new kind of file, which would end rolling upgrades.

**No fix is possible for [a lost slot](../docs/log.md#damage) either.** Its footer gives only times. In one history the slot has another value for the sample, which must be refused. In
the other it has only other series, and the sample must be stored. What is left in the bucket is the same. So it is stored, and hidden once the slot is back.
`gaps::known_issue_a_sample_that_a_gap_contradicts_is_not_stored` is expected to fail.

The same holds for a series whose labels only the lost slot has: later slots give its ordinal, which fits any new series.

**A gap's later slots** can be read, but a table did not know of their samples either. An opening now reads them, finds their series' labels, and defers a row that differs from one.
An equal or new sample is stored. Matching by id would miss a series that has ended since, and deferring all of a gap's times would stop a lagging sender.
`gaps::a_row_is_deferred_only_if_it_differs_from_a_sample_in_a_later_slot_of_a_gap`, and on a real node
`lost_objects::a_second_value_for_a_sample_behind_a_lost_slot_is_not_acknowledged`, fail without it. While a gap in samples lasts, each opening reads its slots and the
files of labels once more, and the owner keeps its samples in memory.

**That stopped writes** on a nearly full writer, as an outside test of the fix showed: the gap took about 110 bytes a series, 480,000 series then filled all 128 MiB, and every write got 503. A writer whose tables would stay tight
after a flush now lets the gap's samples go, and logs that. Until its next opening a second value is then acknowledged again.
`sim::gaps::a_gaps_samples_are_kept_in_memory_only_while_they_leave_room_for_writes` has both cases.

Another outside test found that an opening loaded every gap before any was let go: five took a node of 512 MiB to 908. It now loads no further gap once memory is tight.
`an_opening_loads_no_further_gap_once_memory_is_tight` failed before.

**Two gaps.** The files of all restored gaps have the sequence 0. If two contradict each other, the one that is restored first wins, or the later if the first has been merged by then.
Reads and merges order them alike: `gaps::no_compaction_changes_which_of_two_restored_gaps_wins` passed with no change.
