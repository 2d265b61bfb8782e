# An import dropped the samples that covered a replica's short hole

**Found by** the outside test of queries.

**How it showed.** The copy's `rate(x[1m])` fell to 3.75 for 10.

**Cause.** A raw read was one window, whose holes of up to a minute stay open. A query chooses anew at each step.

**Fix.** Raw reads fill every missed scrape.

**Test.** `the_copy_has_no_hole_that_one_replica_covered`, which failed before.

**Cost.** A raw read of a pair looks 10 minutes back and 5 ahead. It was not timed. The steps beside a switch are uneven, so a rate over four scrapes can still be up to 16% low there, as in one Prometheus with those samples.

**What did not work.** Measuring the interval only within 5 minutes gave both replicas' samples for slower scrapes. `a_healthy_pair_gives_each_scrape_once_however_seldom_it_scrapes` guards that.
