# Standing deletions took all of every node's memory

**Found by** the outside test of memory.

**How it showed.** Each deletion had a pattern of 8,000 addresses, in 114 kB. After 16 to 20, of a few tenants, nodes of 512 MiB could no longer serve anyone, even after a restart.

**Cause.** Decoding the policy compiled every pattern, at 32 MiB each. Only the text was limited, and only for each tenant.

**Fix.** A stored matcher keeps only its text. A query, late write or purge compiles those that reach its times, through the bounded cache of patterns, and then lets them go. So that this too is bounded, a deletion is refused once its tenant's patterns compile to 24 MiB, or all tenants' queries and trace ids take 16 MiB. Decoding checks no limit.

**Test.** `standing_deletions_keep_no_compiled_patterns_and_one_tenants_are_limited`. `a_tenant_has_room_for_its_full_count_of_usual_deletions` checks that the limit leaves room for 1,000.

**Cost.** The deletion of 8,000 addresses gets 422. A deletion has a new field, `compiled_bytes`. Those that 0.5.0 made or rewrote count as 0.

**Rejected.** Only a limit on all tenants' compiled patterns. To fit a small node it would have had room for a few thousand ordinary deletions in the whole cluster.

## That fix had each push compile its drop rules

**Found by** the outside test of this fix. With 14 rules of 5,000 addresses each, every push of the tenant compiled them anew.

**Cause.** `drop_lines` share the deletions' stored form but not their limit, so they can outgrow the cache of patterns.

**Fix.** They are compiled as the policy is read, as in 0.5.0.

**Test.** `drop_rules_are_compiled_once_as_the_policy_is_read`.

**Cost.** Every node holds them compiled. Only the operator can add any.
