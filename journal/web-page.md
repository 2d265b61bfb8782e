# The page ships its sources, and asks one node

**Problem.** The page has to install with `cargo install` and work with no network, and its bill has to cover every node.
These choices were made by reasoning and one browser test. No alternative was built and measured.

| Question | Chosen | Passed over |
| --- | --- | --- |
| Build | ES modules embedded as written, typed by JSDoc and checked by `tsc` | A bundler, whose output would have to be committed or built by every user |
| Charts | uPlot, 51 KB, vendored and compared with its package in CI. The map and the waterfall are plain elements, so they have text, focus and tooltips for free. | One large library for all three |
| Members' figures | `/admin/usage` scrapes each member's `/metrics`, and the page turns two readings into rates | The browser asking each node, which fails behind a load balancer. Storing the figures in Treering, which goes blank when it is most needed. |
| The map's time axis | Width by the logarithm of an epoch's length | A linear axis, on which a 10-minute incident among 30 days is under a pixel |

**What the browser test found.** With credentials on, the page first showed nothing but time-outs. A 401 with
`WWW-Authenticate: Basic` makes Chromium hold the `fetch` behind its password dialog. Omitting the browser's
credentials cured that, but took the cookies with it, which a login proxy needs. Now the node leaves out the challenge when
the request is a script's. `Sec-Fetch-Mode: cors` says so only over TLS or on loopback, so the page adds `X-Requested-With`.

**What the bill showed at once.** The demo, four nodes taking 1,800 records a second, came to $123 a month, of which $116
was PUTs and $2 was CPU and memory. Requests follow the number of busy databases and not their load, so the page and the
README now say so.

**From a trace to its lines.** Agents put the id in the line's text or in its metadata, and LogQL has no `or` between a
line filter and a label filter. The page asks twice, and the second query leaves out what the first finds.

## Saying what is wrong

In an outage of the store the page showed zeros and its last map, which is what an idle cluster looks like. It asked for the status and the members'
figures together, and the status needs the store. They are now polled apart, and the verdicts come from the figures, which need no store: failed
against finished requests over 10 s, and each node's map age and failed PUTs. A database whose owner cannot PUT still says that it is serving, so it is
judged by its owner's figures. The browser test fails PUTs alone, and then everything, under a steady sender.

## What the page shows

| Part | Shows |
| --- | --- |
| Health | Whether writes, queries and the store are well over the last 10 s, and which databases are not, or have lost part of their log. Writes that are denied, queries past a limit, requests whose clients give up and a store that takes over 2 s all count. |
| Map | A column for each epoch, cut by key into databases, with each one's owner, state, size and load |
| Explorer | A graph, log lines or traces. A trace id opens its waterfall and its log lines. The databases that a query touched light up on the map. Drag over a graph to zoom. The address holds the query, the tenant and a zoomed or fixed time, so it can be shared. |
| Running bill | All nodes' CPU, memory and requests over the last minute, and the bytes now stored, extrapolated to 30 days at fixed prices |
| Nodes | The writes that each owns, its CPU and its memory. Hot ones come first, and one that has gone stays listed for 15 minutes. |
| Tenants, refusals | Each tenant's load and growth, and what was turned away, from whom and why |
| Queries | Those that are running, and the failed and costliest of the last hour, with their senders |
