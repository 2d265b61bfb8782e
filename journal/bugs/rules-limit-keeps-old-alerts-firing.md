# A rule past its limit renewed old alerts

**Found by.** The outside test against the specifications.

**How it showed.** An alert whose condition had ended was renewed for as long as its rule had too many others.

**Cause.** Any error left the alerts as they were, and they were still sent.

**Fix.** As in Prometheus, a rule past its limit has no alerts, and one that is at fault sends nothing. Its `ALERTS` series end too. After a
passing failure or a time-out, alerts are still renewed, for an hour.

**Test.** `a_rule_past_its_limit_has_no_alerts_and_renews_none`.

**Cost.** Those alerts lapse in Alertmanager even if they still hold.
