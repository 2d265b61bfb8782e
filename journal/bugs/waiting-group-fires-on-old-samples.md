# A waiting group fired on another group's old samples (partly open)

**Found by.** A reading of the code, shown in simulated time.

**How it showed.** One group recorded a spike of 10 s, which ended as an outage of the store began. Another had `spike > 0` with `for: 20s`, and fired once the store was back.

**Cause.** A group that waits for senders evaluates its alerts at the present. The recording group waited too, so its last sample was a minute old.

**Fix.** After an outage, a waiting group starts no alert from a rule that may read what another group records.

**Test.** `after_an_outage_no_alert_fires_on_what_another_group_recorded_before_it`, which failed before.

**Cost.** Such an alert fires up to 60 s later after an outage.

**Second fix.** The outside tests of clients and of the operator's tools found the same for an alert above its recording rule, and for one that reads `ALERTS`. Those now wait too:
`a_waiting_group_fires_nothing_on_what_it_has_yet_to_store`. If the recorded series itself ended, the reader went on before its marker was stored, until
[readers stayed behind](chained-groups-record-stale-values.md): `no_alert_fires_on_a_recorded_series_that_ended_in_an_outage`. Both failed before.

**Still open.** While writes fail, the last sample of any series counts for 5 minutes. A spike that has ended and a fault that lasts leave the same records, and the second needs its alert, so no
fix is possible. `known_issue_while_writes_fail_no_alert_fires_on_the_last_sample_before` shows it.

**What did not work.** While writes failed, no alert was started on what another group records. That test then passed, but a fault that lasted got no alert for as long as writes failed:
`an_alert_on_a_recorded_series_fires_while_writes_fail` failed, and the change was undone. It would not have helped with senders' own series.

**Closed** by [alerts.md](../alerts.md). An alert keeps its state while its recorded input is owed, and the test that was expected to fail now passes.
