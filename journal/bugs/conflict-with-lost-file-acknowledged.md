# A sample that conflicted with a lost file was acknowledged, and later hidden

**Found by** a reading of the code. [The fix that let a lagging sender past a lost file](lost-file-blocks-new-samples.md) had caused it for files of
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

## Gaps

**A gap's later slots** can be read, but a table did not know of their samples either. An opening now reads them, finds their series' labels, and defers a row that differs from one.
An equal or new sample is stored. Matching by id would miss a series that has ended since, and deferring all of a gap's times would stop a lagging sender.
`gaps::a_row_is_deferred_only_if_it_differs_from_a_sample_in_a_later_slot_of_a_gap`, and on a real node
`lost_objects::a_second_value_for_a_sample_behind_a_lost_slot_is_not_acknowledged`, were seen to fail with it undone. While a gap in samples lasts, each opening reads its slots and the
files of labels once more, and the owner keeps its samples in memory.

**That stopped writes** on a nearly full writer, as an outside test of the fix showed: the gap took about 110 bytes a series, 480,000 series then filled all 128 MiB, and every write got 503. A writer whose tables would stay tight
after a flush now lets the gap's samples go, and logs that. Until its next opening a second value is then acknowledged again.
`sim::gaps::a_gaps_samples_are_kept_in_memory_only_while_they_leave_room_for_writes` has both cases.

Another outside test found that an opening loaded every gap before any was let go: five took a node of 512 MiB to 908. It now loads no further gap once memory is tight.
`an_opening_loads_no_further_gap_once_memory_is_tight` failed before.

**Two gaps.** The files of all restored gaps have the sequence 0. If two contradict each other, the one that is restored first wins, or the later if the first has been merged by then.
Reads and merges order them alike: `gaps::no_compaction_changes_which_of_two_restored_gaps_wins` passed with no change.

## What cannot be compared (open)

Four cases are left: a sample in the lost slot itself, one of a series that only that slot names, one of a gap that was let go for memory, and one in a recent file that
an heir never read. A second value for such a sample is stored, and hidden once the first is back. An OTLP delta meets this if it shares a millisecond with one whose claim is lost: it passes for
that one, and is not counted. The outside check's `damage` scenario failed once for that, with `--probes sources`, seed 5, and a whole log deleted.

**No fix is possible from what is stored.** In one history the lost object has another value for the sample, which must be refused. In the other it has only other series, and the sample is new, and must be stored.
What is left in the bucket is the same. `gaps::known_issue_a_sample_that_a_gap_contradicts_is_not_stored` and `losses::known_issue_an_heir_without_the_newest_file_stores_no_conflict` are expected to fail.

| Attempt | What failed |
| --- | --- |
| Defer every sample of a lost file's times | The lagging sender's script failed again, and its sound samples were refused |
| Defer one of those times only if its series has a later sample, in all four cases | It caught those second values, on a real node too, and the scenarios `damage` and `loss` showed nothing new. But an outside test had sound OTLP points refused for good that were sent in order, once each: a gateway moves the second delta of a millisecond back, and writes `target_info` at each point's time. With a fast clock's sample in the lost slot, 37 of 50 current requests got 503. It was undone |
| Store each series' newest time a second time, at every flush and slot (reasoned) | It takes a new kind of file and of section, which would end rolling upgrades |
| Let the second value win (reasoned) | The first was acknowledged too |

`lost_objects::a_new_sample_at_a_lost_slots_time_is_stored_although_its_series_has_a_later_one` guards against the second. The rule for a file that is lost under a running owner is much the same, so by a reading
it can refuse such OTLP points too, within that file's times.

**Ended** by [failing by name](../fail-by-name.md).
