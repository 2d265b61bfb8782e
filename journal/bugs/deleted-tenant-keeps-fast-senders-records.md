# A deleted tenant kept the records of a sender whose clock was fast

**Found by** the outside test of tenants' limits and deletions.

**How it showed.** A sample, a line and a span dated 90 s ahead still showed after `delete_tenant`, whose status said that all was deleted.

**Cause.** The deletion ended at the present, and gateways admit records up to `--max-future` ahead.

**Fix.** The handler searches all three signals for the tenant's last record ahead, by bisection to a second, and the deletion ends there. If the search fails, it takes all times that gateways admit.

**Test.** `a_deleted_tenant_keeps_no_record_of_a_sender_whose_clock_is_fast`.

**Cost.** Three small queries, or about 30 if there is a fast sender. That tenant's new records are then refused as `deleted` until the present passes the last old one.

**Rejected.** Always reaching `--max-future` ahead would refuse the records of every tenant that begins anew, for ten minutes. The databases' marks of written times need no query, but mix tenants, so one tenant's clock would get another's records refused.
