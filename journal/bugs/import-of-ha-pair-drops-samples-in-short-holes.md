# An import dropped the samples that covered a replica's short hole

**Found by** the outside test of queries.

**How it showed.** The copy's `rate(x[1m])` fell to 3.75 for 10.

**Cause.** A raw read was one window, whose holes of up to a minute stay open. A query chooses anew at each step.

**Fix.** Raw reads fill every missed scrape, and an import copies each replica as it is stored.

**Test.** `the_copy_has_no_hole_that_one_replica_covered` and `a_pair_is_imported_with_both_replicas_and_so_gives_the_same_rates`, which failed before.

**Cost.** A raw read of a pair looks 10 minutes back and 5 ahead. It was not timed. The steps beside a switch are uneven, so a remote reader's rate over four scrapes can still be up to 16% low there, as in one Prometheus with those samples. An imported pair takes twice the room.

**What did not work.** Filling alone left the copy's rate at 8.42 for 10, since no single series has even steps. Measuring the interval only within 5 minutes gave both replicas' samples for slower scrapes. `a_healthy_pair_gives_each_scrape_once_however_seldom_it_scrapes` guards that.
