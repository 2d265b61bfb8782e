# Added gateways hide a tenant's growth (open)

**Found by** the outside test of the fixes of the page.

**How it showed.** Ingest tripled while one gateway became four. `/admin/tenants` gave an earlier rate of 11,667 bytes a second for a true 3,264, so the page marked no growth.

**Cause.** A gateway that has known a tenant for under 5 minutes gives its first minute as the earlier rate, and the rates are added.

**What was rejected, on paper.** Giving zero instead would mark growth after each restart, since the former process's share is gone. The history would have to outlast nodes.

**Test.** `known_issue_an_added_gateway_adds_nothing_to_the_earlier_rate`.
