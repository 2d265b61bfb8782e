# One slow clock of two stopped all writes after a stop

**Found by** the outside test of the core.

**How it showed.** One of two nodes was 10 minutes slow. Both were down for 80 s. From then on every current record got 503, on both.

**Cause.** After a gap, cluster time jumped only as far as most members' clocks allowed, which of two is the slower. It then stayed too far from the store's to follow that again.

**Fix.** Half of the members are enough for the time and the horizon, since with the store they are most of the clocks. Where the floor asks the members, it still asks most.

**Test.** `sim::lifecycle::a_slow_clock_on_one_of_two_nodes_stops_no_writes_after_a_stop` failed before. On real nodes the first write after the stop was taken.

**Cost.** If the store's clock and half of the nodes' are ahead together, cluster time follows them, and the floor does at twice the usual pace. That used to take most nodes, or one that started alone.
