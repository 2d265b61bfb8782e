# New deltas are refused for times before a loss (open)

**Found by** the project's own notes.

**How it showed.** After `accept-loss`, or once the retention is raised, deltas that are dated up to the last deleted sample are refused as `too_old`, though they are within the retention.

**Cause.** [That was chosen](../otlp-deltas.md#claims-that-are-deleted-apart-from-their-values) over counting one twice. Where a claim may be gone and its value not, a resend and a new equal delta meet the same bucket.

**Not fixed.** That argument covers the times of the loss, and not those before it, which are refused only because a manifest keeps one time. A list of ranges there would narrow the refusal for a lost file.
It changes the manifest's format, and was not tried.

**Test.** `known_issue_a_new_delta_from_before_a_loss_is_accepted` is expected to fail.

**An attempt was undone.** Commit 1e713677 stored where the lost times begin. With it, a resent delta of a lost slot was accepted again, and `after_a_slot_is_given_up_the_deltas_of_its_times_are_refused` failed.
