# A node whose listings alone failed held writes for good

**Found by** a reading of the code.

**How it showed.** In the simulation, a node that could write and read but not list inherited a killed writer's database. Every request that touched it
failed until listings worked again.

**Cause.** A takeover lists the log, and never gives up. The test for a cordon looked only at PUTs and at the map.

**Fix.** A listing's age counts in what a member reports, and the probe lists too.

**Test.** `a_node_whose_listings_alone_fail_gives_up_what_it_cannot_open`. Without the fix, writes wait for the fault's whole 40 s.

**Cost.** A LIST for each probe. A listing of many pages sets off a probe, which passes.
