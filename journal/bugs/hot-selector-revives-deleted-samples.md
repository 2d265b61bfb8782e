# Deleted samples came back through a hot selector

**Found by** the outside test of caches and replicas.

**How it showed.** A spike was deleted while a panel of one minute was refreshed every second. Once the deletion read `processed`, a query of five minutes showed the spike again, unless it was sent with `no-store`.

**Cause.** Readers stopped hiding a deletion's records when the map said that the database was purged. The short query never overlapped the deletion, so it kept the decoded view alive, and the view took the rewritten file for an ordinary flush. This was one of three copies that a purge did not reach. The others were [orphans](deletion-misses-samples-after-restored-files.md) and [restored files](repair-brings-back-deleted-records.md).

**Fix.** Readers apply a deletion for as long as it stands (`Policy::hidden`), and a query that overlaps one uses no hot view.

**Test.** `deleted_samples_stay_hidden_from_a_selector_that_is_asked_for_all_the_time`.

**Cost.** Queries that overlap a deletion of samples match each series against it until it expires, read the deleted series without summaries, and get no hot view. Not measured.

**Rejected without building: no trust in the purge at all.** One deleted trace would turn off the tenant's counts of spans and lists of names for the whole retention, and 1,000 deletions with filters would cost each query 1,000 searches of every line. Such queries would time out. So summaries, limits of lines and filters of lines still rest on the purge (`Snapshot::is_purged`). They concern only listed files, and the one repair that lists older files now takes the purge back.

## That fix made processed deletions slow all queries

**Found by** the outside test of this fix. After 180 selectors with patterns, or 30,000 traces, had been deleted and `processed`, queries of other records took 10 to 50 times the CPU.

**Cause.** Each selector was tried on each series. A list of traces has no times, so it was sorted and sent to the owners for every search.

**Fix.** Hiding outlasts a purge where the copies were found: a query that overlaps a deletion still gets no hot view, and a database with orphans is still read with the deletion. Other reads of purged samples, and reads of purged traces, trust the purge as 0.5.0 did. Restored files take the purge back.

**Tests.** `a_purged_deletion_is_tried_on_series_only_where_there_are_orphans`, and `searches_carry_no_list_of_traces_that_have_been_purged` in the simulation.

**Cost.** A sample or span that a purge missed in some other way would show. While any deletion or retention by selector is pending for a query's times, all its deletions of samples are tried.
