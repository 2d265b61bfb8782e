# A read that a proxy confined got every team's records

**Found by** a trial of the product as a platform team would run it.

**How it showed.** A query with `X-Prom-Label-Policy`, which a proxy sets to keep a team to its streams, got 200 and all streams of the tenant. So did one with Victoria's `extra_label` or `extra_filters`.
A write with `extra_label` was stored without that label, so two senders' series could merge.

**Cause.** Unknown headers and parameters are ignored, as the reference products ignore them.

**Options.** Applying the filters is what users want, but each of three languages, their look-ups, tails, rules and caches would have to be right at once, and one miss is a leak. Refusing all unknown parameters would break Grafana, which sends many.

**Fix.** One list, `Confinement`, names the headers and parameters that confine. The check of credentials, which every route passes, refuses them with 400.
It does not read forms, since that would take memory and time before a query is admitted. The queries' front end, which reads every form anyway, applies the same list to them.
An empty value is refused too, since a proxy sends one when its variable is not set.
A write is refused only for what would add labels. A reader's filter on it is ignored, because a proxy may set that on all requests, and a 400 makes agents drop data.

**Tests.** `rights::every_route_but_a_write_refuses_a_request_that_asks_to_be_confined` found 1,220 requests that were not refused by name, over all routes of the running node. `a_write_that_asks_for_more_labels_is_refused_and_one_with_a_readers_filter_is_stored` failed too.

**Cost.** Each write's URL and two headers are looked at. An agent that sends `extra_label` now loses its writes, with a message and a count in `treering_denied_requests_total`, until it adds the label itself.
