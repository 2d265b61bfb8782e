# A tenant's deletion that met a passing error refused its next ten minutes

**Found by** the outside test of the core.

**How it showed.** GETs of files were throttled for 8 s as a tenant was deleted. Its new records then got 400 for ten minutes.

**Cause.** Any error in the search for its last record made the deletion reach to max-future.

**Fix.** A temporary error or a timeout gets 503, and nothing is deleted. Only a lasting one, such as damage, still takes that reach.

**Test.** `deletion_requests::a_tenants_deletion_that_meets_a_passing_error_is_to_be_retried`.

**Cost.** A tenant cannot be deleted while its queries get 503.
