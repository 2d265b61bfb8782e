# Queued alerts got other tenants' writes refused

**Found by.** The outside test of guards and limits.

**How it showed.** With three Alertmanagers down and 120,000 alerts, a 1 GiB node had no memory left for writes.

**Cause.** Each queue kept a JSON tree of about 4 KB for each alert, and nothing bounded the bytes.

**Fix.** A queue shares the alert's text, and renders it when it sends. A node's alerts may take an eighth of `--memory`, and a tenant's
resolved ones in the queues a sixteenth. The script's node then peaked at 293 MiB, in a debug build.

**Test.** `a_storm_past_the_nodes_room_fails_its_own_rule_and_says_why` and
`resolved_alerts_wait_for_an_alertmanager_only_within_their_room`.

**Cost.** A rule whose alerts do not fit fails by name. A "resolved" that does not fit is dropped and counted, and the alert lapses instead.
