# A node whose listings alone failed held writes

**Found by** a reading of the code.

**How it showed.** In the simulation, a node that could write and read but not list inherited a killed writer's database. Every request that touched it
failed until listings worked again.

**Cause.** A takeover lists the log, and never gives up. The test for a cordon looked only at PUTs and at the map.

**An attempt that was undone.** A listing's age counted in what a member reports, and the probe listed too. That cured it. But where listings are slow for all,
the controls then failed their probes, and a node whose PUTs hung was never cordoned, which is worse.

**Fix.** Listings have a report and a probe of their own (`coordinator/listings.rs`), beside the test of writes and with no bearing on it. A member that fails
it four times while it has a database to open and [the other writers pass](unlisting-cordon-stops-writes.md) is cordoned, and stays so until it can list.

**Tests,** in `sim::listings`. `a_node_whose_listings_alone_fail_gives_up_what_it_cannot_open` and `and_it_returns_only_once_it_can_list` failed before.
`listings_that_are_slow_for_all_cordon_nobody_and_hide_no_other_fault` guards against the first attempt's harm.

**Cost.** While a member is tested, one empty listing by each writer every 2.5 s, and three while it is cordoned for the store. Writes still wait for the cordon, some 15 s. A member of 0.3.0
is not tested, and is no control.
