# A restored slot's samples were hidden by their series' end

**Found by.** The outside test of the operator's tools.

**How it showed.** A slot was put back an hour later. Queries succeeded without its samples of a series that had stopped meanwhile.

**Cause.** The heir never saw the gap's samples, and ended the series at its newest one outside the gap. Readers prune ended series by time.

**Fix.** A gap's flush writes [its series' labels again](restored-slot-breaks-new-log.md), for the time of its own samples. Two other places
had assumed one life for each id: a merge of labels kept only the first, and `fsck` only the last. Both now take the earliest start and
the latest end. An opening also compares late samples with earlier ids up to the end of every file of ended series, and not only up to
the latest mark.

**Test.** `gaps::a_restored_gap_adds_its_samples_and_takes_none_while_series_end_and_come_back`.

**Cost.** None without a gap.
