# Metadata was acknowledged and not stored after its stored copy had gone

**Found by** the outside test of tenants' limits and deletions, and that of repairs.

**How it showed.** After `delete_tenant`, or `accept-loss` of the file that held it, a metric's metadata was sent again and got 204. `/api/v1/metadata` stayed empty for up to 30 minutes.

**Cause.** A gateway skips metadata that it has stored in the same half hour, and so does each thread's memory of OTLP instruments. Neither learned that records can go.

**Fix.** The seed of both includes `Overrides::last_removal`, the policy version that last erased any of the tenant's records. `accept-loss` ends with a change of the policy that raises it for all tenants.

**Test.** `metadata_is_stored_again_after_its_tenant_was_deleted_or_its_file_given_up`.

**Cost.** Each gateway stores a tenant's metadata once more after each of its deletions. `accept-loss` takes about 4 s longer. If that last step fails, the node logs it, and the command still prints what went. The policy has a new field, `lost_by`, which 0.5.0 ignores.
