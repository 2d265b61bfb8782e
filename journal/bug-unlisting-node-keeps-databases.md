# A node whose listings alone failed holds writes (open)

**Found by** a reading of the code.

**How it showed.** In the simulation, a node that could write and read but not list inherited a killed writer's database. Every request that touched it
failed until listings worked again.

**Cause.** A takeover lists the log, and never gives up. The test for a cordon looked only at PUTs and at the map.

**An attempt that was undone.** A listing's age counted in what a member reports, and the probe listed too. That cured it. But where listings are slow for all,
the controls then failed their probes, and a node whose PUTs hung was never cordoned, which is worse. Listings need a probe of their own.

**Test.** `known_issue_a_node_whose_listings_alone_fail_keeps_what_it_cannot_open`, which is expected to fail.
