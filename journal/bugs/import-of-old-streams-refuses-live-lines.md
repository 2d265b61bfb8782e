# An import of old logs fills the limit on streams (open)

**Found by** the outside test of the operator's tools.

**How it showed.** A tenant had a limit of 1,000 streams, and never over 100 in an hour. An import of 20 hours had half its lines refused, and then the live lines of new pods.

**Cause.** A stream is active from when its last line arrived, whatever that line's date.

**Not fixed.** A set of streams for each past hour would cure it, and was only reasoned about. It needs a bound on the number of sets, and lets a sender pass the limit by scattering its dates,
which [was a bug for series](backdated-series-pass-the-limit.md).

**Test.** `known_issue_streams_whose_lines_are_days_apart_do_not_share_the_limit` is expected to fail.
