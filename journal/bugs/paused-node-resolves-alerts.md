# A pause of the cluster was not taken for an outage

**Found by.** The outside test of the operator's tools.

**How it showed.** After a SIGSTOP of 40 s, alerts that held were resolved, and recorded series had holes.

**Cause.** Only an attempt that failed or was slow showed an outage, and a sleeping group makes none.

**Fix.** A node reads the time each second, and takes a gap of 5 s for an outage.

**Test.** `a_pause_of_all_nodes_ends_nothing`, which failed before.

**Cost.** A node's groups wait for senders after its pause, even if the other nodes took writes.
