# A rule read another tenant after the right was revoked

**Found by.** A review of the manual.

**How it showed.** A group with `source_tenants` went on recording them after its credentials had lost the right.

**Cause.** The right was checked only when the group was stored.

**Fix.** The group keeps its author, which is a user's name or a short digest of a token, and each evaluation checks that author's rights. What was recorded stays. A group with no author, as 0.5.0 stored it, runs while any one credential could store it.

**Test.** `queries_and_rules_span_the_tenants_that_their_credentials_may_read` now revokes the right, and stores the group again with another token.

**Cost.** Such a group must be stored again when its token is replaced. A node of 0.5.0 drops the authors in an object that it rewrites.
