# A deletion took other lines than its dry run counted

**Found by** the outside test of tenants' limits and deletions.

**How it showed.** A stream had the label `pod`, and its lines had metadata of that name, which queries show as `pod_extracted`. The dry run of `| pod_extracted!="a"` counted 10 lines, and the deletion took all 100. With `=` it took none. `drop_lines` did the same.

**Cause.** The dry run is a query, whose pipeline renames such metadata. Storage and gateways looked a name up by themselves, without the renaming, so `pod_extracted` was always empty.

**Fix.** The renaming is `MetadataNames` in `core`, which the pipeline and `field_of` both call. Gateways, readers and purges all go through `field_of`. A matcher of `__error__`, which a query never reads from metadata, is refused.

**Test.** `metadata_with_the_name_of_a_label_is_deleted_and_dropped_by_the_name_that_queries_give_it`. It also has a name that clashes twice, `drop_lines` and a resend.

**Cost.** A query allocates once for each clashing name of a line. Not measured. The stored deletion is unchanged, so a node of 0.5.0 still reads it wrongly, and it is [refused until the upgrade has ended](old-owner-purges-more-than-dry-run.md).

**Rejected.** Translating `pod_extracted` to `pod` when the deletion is parsed. Which key a name stands for depends on each stream's labels.
