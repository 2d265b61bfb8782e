# A token changed the rules of a tenant that it could not read

**Found by.** The outside test of guards and limits.

**How it showed.** A token that read `sandbox` and wrote `prod` deleted the rules of `prod`, by naming no tenant.

**Cause.** Two layers checked one right each, and each chose its own default tenant.

**Fix.** One check takes all the rights. The default is the only tenant for which they all hold. A tenant that two entries name is also one
tenant now, where it had counted as two and given `anonymous`.

**Test.** `rules_change_only_for_a_tenant_that_the_token_both_reads_and_writes`.

**Cost.** None.
