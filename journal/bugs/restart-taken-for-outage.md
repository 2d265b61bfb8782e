# A clean restart of one node sent false alerts, and left holes

**Found by.** The test of [the fixes for outages](outage-between-times-resolves-alerts.md). No release had it.

**How it showed.** One node of three was restarted, and no write failed. Its groups' samples came up to 49 s late, so 3 of 100 groups that read them had a hole and
resolved an alert. In another run, 8 of 60 groups fired an alert whose condition never held for its `for`.

| Cause | Fix | Test, which failed before |
| --- | --- | --- |
| All the time from a group's last evaluation to its node's start counted as an outage | A node that has just started reads the group's probes. It suspects an outage only if one was missed, and only from the last before that. | `a_quick_restart_holds_back_no_group` |
| A waiting group evaluates only its alerting rules, which then read what it had recorded at an earlier time | Such a rule renews its alerts, and starts none | `a_group_that_waits_fires_nothing_on_what_it_recorded_earlier` |

**Cost.** One more stream for a group, and one more query when it moves to a node that has just started. While writes fail, an alert on what its own group records
fires only afterwards. Release 0.3.0 writes no probes, so the upgrade from it can still hold a group for up to 48 s.

**What did not work.** Dropped on paper: suspecting nothing if the last evaluator is still a member. It also is one after all nodes were down.
