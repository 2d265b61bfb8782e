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

## Fixed without a guess

A flush now also stores each series' last time, outside its files of samples (`segments/segment/last_times.rs`). A sample after that time cannot be in the lost file, and is stored. An earlier one is still refused by name.

The times go into the manifest if they take under 256 bytes, and otherwise into a spare file. A new kind of file would have stopped nodes of 0.5.0, so the spare is a file of the same run with no blocks, which any release's compaction removes.

**Test.** `losses::a_lagging_senders_new_samples_are_stored_beside_a_lost_flush` covers both forms. It was an expected failure.

**Cost.** One more PUT and entry in the manifest for each large flush of floats or of histograms, and a few bytes for each series until its first compaction. The CPU was not measured.

**Still open** for a file that a compaction or an earlier release wrote, and for the times of a log's gap. Flushes stay unmerged for six minutes, so that takes a longer lag, or a closed database.
`known_issue_so_are_they_beside_a_lost_file_that_was_merged` is expected to fail. A spare of each merged file would be kept for the whole retention, and was not built. A lost slot may hold any series' newest sample, and nothing else records that.

**The outside test of that fix** found that if the store lost the list itself, `accept-loss` said that samples were gone, and new deltas of those times were refused. It now gives up a spare of samples or spans as "nothing".
`lost_deltas::a_flushs_list_of_last_times_is_given_up_with_no_loss_and_no_refusal` shows it.

**One command for each slot** was needed where many slots with known times were lost. Each is a gap of its own, so that giving one up leaves the others to be restored.
`accept-loss writer/ID/log/all` now closes all of a log's gaps, with one commit for each signal, and keeps the slots that are back. `gaps::many_lost_slots_are_given_up_in_one_command` shows it.
As an expected failure, that test named the log's folder. But errors advise that command to confirm a log's end, so it must go on giving up nothing, which the test now checks too.
