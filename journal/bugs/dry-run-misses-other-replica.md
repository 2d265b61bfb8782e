# A deletion's dry run counted one replica of a pair

**Found by** an outside test.

**How it showed.** The dry run counted 100 samples. The deletion took 200 that a query had shown.

**Cause.** The dry run was a `count_over_time`, which chooses one replica for its window. A deletion takes all.

**Fix.** The dry run's selector names the replica label, so each replica is counted.

**Test.** `deletion_requests::a_dry_run_counts_the_samples_of_every_replica`, which fails with the old binary.

**Cost.** None. For a healthy pair the count doubles, and is now what is stored.
