# A template's `query` failed past 100 alerts

**Found by.** The outside test of rules and alerts.

**How it showed.** With 120 hosts down, alerts had an error text as their team, and some that held were resolved.

**Cause.** The limit of 100 queries counted for the whole rule. Damage and a lack of memory became a label's text too.

**Fix.** The limit is for one template and alert. In a label, only a query's own fault becomes text, and any other error fails the evaluation.

**Test.** `each_of_many_alerts_may_make_a_query_in_its_template` failed before.

**Cost.** The queries run in turn, so a rule with very many of them can reach its timeout. That was not measured.
