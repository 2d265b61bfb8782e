# Access by team, as a deletion

**Problem.** One Kubernetes agent writes one tenant, so a platform with 200 teams had to show each of them everything. A signed token got 401, Loki's policy header got 400, any token that could read and write could edit rules, and no change named its author.
There are over 150 routes, and about 60 different ways in which they show records. A confinement that one of them forgets is worse than none.

## Where to enforce it

| Option | Verdict |
| --- | --- |
| Rewrite each query's text, as prom-label-proxy does | Each endpoint needs its own rewrite, look-ups with no selector need one made up, and a trace by id has no text. A new endpoint is open until someone remembers. Not built. |
| Add matchers where each engine selects | Fast, but cannot say "or", and a new read path is open by default. |
| **Hide the rest as a deletion does** | Chosen. Every reader of samples and lines already honours a snapshot's `Erased`, including summaries, limits and look-ups, because erasure demanded it. `Subject::unless` was there for retention. |

So the confinement rides on the `Query`, and the two places that make snapshots add one erasure: everything, at all times, unless it matches. No query language changed.

That path is slow by design: it turns off summaries and hot selectors, and reads hidden series before it drops them. So the second option is kept on top, for the usual case of one selector.
`Query::confined_by` moves the selector into a read's matchers, and only that gives a query without the erasure. A read that does not call it is slow, and not open.
Groups that each name a value of one label, as a person in three teams has, are merged into one `=~`, so they take the fast path too.

Spans were the exception, since they are erased by trace id alone. The erasure still turns off their stored counts and lists of names. The `Reader` then adds an exact filter in its three ways of reading.
In a look-up by id, it must come after parents are resolved, because a segment stores a parent as its rank among all the trace's spans.

| What a team sees of a trace | Verdict |
| --- | --- |
| All of any trace that it has a span in | Friendlier, but anyone who can make a call reads the callee's attributes, and a look-up of tag values would need a join. Not built. |
| **Its own spans** | Chosen. It has a simple statement that can be tested: the tenant looks as if it held only those. |

## What could still be forgotten

- **A route.** A guard refuses confined callers unless the route is registered as a query or as rules. A test lists the node's routes, and fails for one that admits a confined reader and has no probe.
- **A cache.** Three were keyed by tenant. They now take `Query::view`. Turning caches off for confined readers would be safer still, but on such a platform nearly every reader is confined.
- **Records with no labels.** A confined query sees nothing of metadata, rules' states or deltas' claims. The two handlers that need those lift the confinement in plain sight, and filter by other means.

The test is differential. Five readers of a shared tenant take turns with an unconfined one on each probe, so that each meets the others' cached results. Each answer must equal that of a tenant which holds only that reader's records.
A probe whose answer would be the same without confinement fails too.

## Rules

A rule outlives its author's token, so the group stores selectors of its own. An aggregate drops the team's label, which would hide a team's recorded series from the team.
Adding labels during evaluation was the first idea, but the recorder reasons from a group's text about which series a rule can give. So they are added to the group when it is stored.

Two holes were found afterwards, both where rules share state.

- Alerts of one name are kept together, and a new rule with `keep_firing_for` goes on with a removed namesake's. With a template for its team's label, a team's rule so took over another team's alert. It now takes only those within its selectors.
- Whose group a request replaces was checked before the conditional write. Two teams that stored one namespace at once both got 202, six times of six. The check is now part of each attempt to write. By reading, a file and a lone group of one name can still both get 202 if they come at the same instant: the lone one stays.

`source_tenants` is checked against its author at every evaluation, which an expired token cannot support. Such groups need listed credentials.

## Tokens

`jsonwebtoken` checks signatures and standard claims. It is version 9, on `ring`, because 12 turns on features of `aws-lc-rs` and `zeroize` that rebuild the whole tree. That version ignores an `nbf` of the wrong type, which is checked here instead, and a `crit` header. It should be raised. The `openidconnect` crate is for clients that log users in, which Treering does not do.
A claim's text enters a selector after parsing and as a literal, so a group named `team-.*` or `team-*` gets nothing.
A provider's outage gives 503 and not 401 for an unknown key, since agents drop a batch on 401. A token with an unknown key waits for the next fetch, of which there is one a second at most. Refusing it in between would lose writes at each rotation.

## Cost

One node of a test build, with 30,000 series and a million spans of ten teams, all in files. CPU of one query with no cached result, in ms, three runs:

| Reader | `sum(rate(…[5m]))` | Counting spans |
| --- | --- | --- |
| Sees all | 14.1, 14.1, 14.4 | 96, 94, 96 |
| Sees all, and names one team in the query | 4.4, 4.4, 4.3 | 10.9, 10.6, 10.5 |
| Confined to that team | 4.3, 4.1, 4.2 | 11.6, 11.9, 12.6 |
| Confined to that team or one other service | 34, 33, 32 | 16.5, 16.6, 16.1 |

So the fast path gains eight times on samples.

**Real clients.** Prometheus wrote with OAuth 2 client credentials. The OpenTelemetry SDK, `logcli`, `export` with DuckDB, and Alertmanager were used with signed tokens of a stand-in provider, and Kubernetes' API server as a real one.
That showed a stored group with each matcher twice: the selectors for `read` and for `rules` were multiplied. Seventeen selectors would have passed the limit of 256. An intersection now keeps the narrower side where it can.
