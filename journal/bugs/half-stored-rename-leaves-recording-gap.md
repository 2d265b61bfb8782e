# A rule file was stored by halves

**Found by.** The outside test that records clients' requests under faults.

**How it showed.** A node's PUTs began to fail while it stored a renamed group. A 2 s rule then had a gap of 42 s for good, and an alert that held was resolved.

**Cause.** The old group was deleted and the new one stored in two objects, with nothing to tie them.

**Fix.** The first write of a change to several objects holds all of it, as an intent, which a last write takes out. A node that finds an intent carries it out, with the first write's times, so the rules are backfilled exactly.
It does so at each poll, before it resolves the alerts of a removed rule, and before it reads or changes that namespace. It changes only the groups that are still as the intent found them.

**What did not work.** On paper, storing before deleting records both groups until the file is loaded again, and cannot order rules that move between two groups. An intent in `rules/changed` would have made all tenants take turns.

**Test.** `a_rename_whose_node_fails_at_any_point_leaves_no_gap_and_doubles_nothing` failed before.

**Cost.** One more PUT and two more round trips for such a file, and a LIST for a lone group. If the node fails before it has touched `rules/changed`, the others find the intent at their next listing, within 5 minutes.
A node of 0.5.0 ignores intents, and drops one if it rewrites that object.
