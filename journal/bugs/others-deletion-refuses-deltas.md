# A deletion of other series had sound deltas refused

**Found by** the outside test of suspected bugs.

**How it showed.** After a deletion of `{__name__=~".+", env!="prod"}`, late deltas with `env="prod"` were refused as `deleted`, and cumulative points were stored.

**Cause.** A tenant's selectors were applied to its deltas' claims. A claim's labels are two hashes, so it passes any negative matcher. Such a deletion would also have purged the claims of deltas that it left.

**Fix.** Claims go only with all of a tenant's samples: by its floor, and by no selector. A deleted delta's value is still refused by its own labels.

**Test.** `a_claim_expires_only_with_all_samples_of_its_tenant` failed before. Deletions and retentions share the line that it tests.

**Cost.** The claims of deleted deltas stay until that floor passes them. They hold hashes, and no label or value.
