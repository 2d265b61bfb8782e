# Samples with `prometheus_replica` double if they are resent across an upgrade from 0.2.1 (open)

**Found by** an outside test of upgrades.

**How it showed.** 0.2.1 stored ten series with that label, and was killed. The same request to a later release doubled their sum.

**Cause.** Since 0.3.0 a gateway adds `__replica_labels__` to such series, whatever their samples' times. So the resend goes to other series.

**Why it is open.** 0.3.0 to 0.6.0 have stored samples of those same times with the label. Leaving it out before the identity switch would double their resends instead.
Only an upgrade straight from format 1 knows that 0.2.1 stored everything. It would have to note that in the map, and the gateway would have to start a series anew at that time, as it does for relabelling. That was not built.

**Test.** `known_issue_samples_from_before_an_upgrade_from_format_1_keep_their_labels`, on a bucket that 0.2.1 wrote.
