# Two traces with one prefix made a page of the trace index unreadable (fixed)

**Found by** the outside check, as `fsck` called three sound files damaged.

**How it showed.** Look-ups took the index for lost and asked every segment, so no answer was wrong. Later deletions of traces were never purged, and `fsck` could fail.
Two of a million traces in one of 48 ranges are likely to share the 44 bits that the index keeps.

**Cause.** Since it has lifetimes, a merge orders entries by whole key and then sequence. The reader still asked for the order of prefix and then sequence.

**Fix.** The reader asks only for the order of prefixes, and sorts the rest. That also mends the files that are stored.

**Test.** `an_index_still_spares_reads_if_two_of_its_traces_share_the_start_of_their_keys`, and `experiments/outside-check/shared_prefix.py`.
