# A tenant's own series limit did not hold for its deltas

**Found by** the outside test of clients. A tenant allowed 100,000 series had 2,000 of 3,000 delta series refused, at the flag's 1,000.

**Cause.** A delta first writes a claim to the hidden tenant `TENANT/deltas`. Overrides were kept under the tenant's own name only.

**Fix.** `Overrides::replace` enters each tenant's limits for its claims too. A delta series has one series of claims, so they fit where it does.
Exemplars, the other hidden tenant that has a limit, get it in the same way.

**Test.** `the_claims_of_a_tenants_deltas_have_its_limit` in `core`. **Cost.** None.
