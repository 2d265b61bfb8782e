# New deltas were refused for times before a loss

**Found by** the project's own notes.

**How it showed.** After `accept-loss`, all deltas that were dated up to the last lost sample were refused as `too_old`, though they were within the retention.

**Cause.** [A refusal was chosen](../otlp-deltas.md#claims-that-are-deleted-apart-from-their-values) over counting one twice, but a manifest kept only the end of the lost times.

**Fix.** It keeps their start too, after its other fields. A node of 0.5.0 ignores that and leaves it out, which only widens the refusal again.

A first attempt, 1e713677, accepted a resend. A refused claim is stored all the same, so the next delta of its millisecond met a conflict, and moved to just before the lost times.
Such a conflict is now refused as `too_old`. `after_a_slot_is_given_up_the_deltas_of_its_times_are_refused` fails without that.

**Test.** `lost_deltas::a_new_delta_from_before_a_loss_is_accepted` was an expected failure.

**Cost.** Up to ten bytes in a manifest.

**What is left.** Within the lost times, which include all that a shorter retention once deleted, no fix is possible: a claim may be gone and its value not, so a resend and a new equal delta meet the same bucket.
The times between two losses of one database are refused too. So are all before a lost manifest or file of labels, which does not tell how far back its samples reached.
