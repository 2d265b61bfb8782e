# A tenant with a short `query_timeout` got 503 for every deletion

**Found by** the outside test of tenants' limits and deletions.

**How it showed.** With `query_timeout: 1s`, each attempt got 503, took effect, and used up one of the tenant's 1,000 deletions.

**Cause.** The whole request ran as a query, including the 2.65 s that it waits for every node to follow.

**Fix.** Parsing, searching and dry runs are still a query. The handler returns the checked deletion, and a layer outside the query stores it.

**Test.** `a_deletion_may_take_longer_than_its_tenants_queries`.

**Cost.** None.
