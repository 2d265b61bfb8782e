# A renamed group's alert is resolved after a store that flaps (open)

**Found by** an outside test of the latest fixes.

**How it shows.** Log PUTs fail for 35 s, around which a group is renamed. From 15 s later they fail for 11.5 s in every 13, for 90 s. The sender backs off for 45 s, and gets through only 45 s after that.
An alert that holds is resolved, and fires again once the sender is back. Groups that are not renamed keep theirs, as does a renamed one through one unbroken outage.

**Cause.** Not traced. Probably the removed rule takes senders to have resent 60 s after the first outage, and this one has [taken longer](bug-catch-up-before-senders.md).

**What was done.** One way to an earlier ending [was closed](bug-ended-alerts-linger-after-outage.md). The outside test was not run again, and the bug showed without that way too. No fix of the rest has been tried.
`known_issue_a_renamed_alert_outlasts_a_flapping_store_and_a_slow_sender` is expected to fail.
