# A waiting group fired on another group's old samples (partly open)

**Found by.** A reading of the code, shown in simulated time.

**How it showed.** One group recorded a spike of 10 s, which ended as an outage of the store began. Another had `spike > 0` with `for: 20s`, and fired once the store was back.

**Cause.** A group that waits for senders evaluates its alerts at the present. The recording group waited too, so its last sample was a minute old.

**Fix.** After an outage, a waiting group starts no alert from a rule that may read what another group records.

**Test.** `after_an_outage_no_alert_fires_on_what_another_group_recorded_before_it`, which failed before.

**Cost.** Such an alert fires up to 60 s later after an outage.

**Still open**, in two cases.

- While writes fail, the last sample of any series counts for 5 minutes. A spike that has ended and a fault that lasts leave the same records, and the second needs its alert, so no
  fix is possible. `known_issue_while_writes_fail_no_alert_fires_on_the_last_sample_before` shows it.
- If the recorded series itself ends, its group waits 60 s to mark that, and the reader waits only 48 s for it. The fix above was tried, and does not reach this.
  `known_issue_no_alert_fires_on_a_recorded_series_that_ended_in_an_outage` is expected to fail.
