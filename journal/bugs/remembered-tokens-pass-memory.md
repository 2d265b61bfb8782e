# Remembered tokens could take most of a node

**Found by** a trial of the endpoints at and past their limits, on one node with `--memory 1GiB`.

**How it showed.** Tokens with 200 groups, each of which gave a selector, took 180 KiB each: 1,000 of them took the node from 79 to 270 MiB, and it remembered 4,096. With 5,000 groups that each named a tenant, a request without `X-Scope-OrgID` took 0.3 s of a thread that serves writes.

**Cause.** Tokens were counted, and not weighed. The default tenant was found by trying each listed tenant on every grant.

**Fix.** The cache holds 64 MiB by an estimate. The default tenant comes from one set for each right. The same trial then ended at 106 MiB, and the request took 4 ms.

**Test.** `oidc::tests::remembered_tokens_are_bounded_by_their_memory`. The time is a matter for the trial, and has no test.

**Cost.** Past about 400 such tokens in use at once, some are checked again.
