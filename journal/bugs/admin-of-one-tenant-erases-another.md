# One tenant's admin could read and erase another's records

**Found by** a trial of the product as a platform team would run it.

**How it showed.** A token with `tenants = ["shop"]` and `rights = ["admin"]` read the text of another tenant's queries, and erased that tenant's lines by storing a short retention. It had no `delete` right.

**Cause.** `admin` ignored a credential's tenants on purpose, from the time when it covered only status and scaling. Limits, queries and usage were put under it later. Nothing asked for `delete` but the routes of deletions.

**Options.**

| | For | Against |
| --- | --- | --- |
| Refuse a file that gives `admin` to some tenants | Three lines | Such a node would not start after the upgrade |
| Let it edit its tenants' limits too | Self-service | A tenant could lift its own limits, and the limits are one file |
| **Let it see its tenants' usage and queries, and nothing else** | Every file still loads. A scraper for charge-back can be kept to its tenants | Two kinds of admin route |

**Fix.** Every right holds only for its credential's tenants. A route of the whole cluster needs `admin` for `*`, and the routes of usage and queries leave other tenants out. A query across tenants shows only to an admin of each.
Whatever discards records also needs `delete` for their tenants: a shorter retention, a new rule of `drop_lines`, changed relabelling, `settings --delete-older` and `accept-loss`.
Rules that drop records count because senders are not told. Any change of relabelling counts unless it removes all rules, since removing one can make a later `keep` drop everything.
The check is made against the very limits that the file replaces, so an admin without `delete` can still change a rate in a file that has such rules.

**Two more that the survey of all routes found.**

- A tail over HTTP/2 outlived its token. The guard knew a tail by its `Upgrade` header, and HTTP/2 opens one with CONNECT.
- A rule's `source_tenants` were checked against any password of its user. If two teams both called their user `grafana`, and both could write one tenant, the narrow password could copy what the wide one read. Storing now goes by the very password. Evaluation still goes by the user, so that a new password needs nothing.

**Found sound, by reading.** `/metrics` has no tenant's name. `fsck` changes nothing. A recording rule cannot replace a sender's samples.

**Tests.** All of these failed before. `rights::each_route_needs_its_rights_for_the_tenants_that_it_reaches` tries 13 tokens on every method of every route, and found 28 wrong replies. It takes the routes from the running node, and expects `read` of any that its table lacks, so a new route cannot go unchecked.
The others are `an_admin_of_some_tenants_sees_and_cancels_only_their_queries_and_usage`, `limits_and_settings_that_discard_records_need_the_right_to_delete_them`, `a_password_gets_no_source_tenant_from_its_users_other_password` and `access::a_tail_opens_over_http2_and_closes_when_its_token_is_revoked`.

**Cost.** An operator's token may need `tenants = ["*"]` and `delete`. The 403 says which.
