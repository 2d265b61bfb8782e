# Nodes that stopped a moment apart left databases unflushed, and exited with 0

**Found by** an outside test of moving back from another region.

**How it showed.** Three nodes got SIGTERM 0.1 to 0.3 s apart, with the store at 20 to 200 ms. All exited with 0. A cluster on their backup lacked acknowledged lines, in about one try of three.

**Cause.** The first leavers' databases were on their way to the last node when its own signal came. It flushed only the databases that were serving at that instant, and dropped those that it was receiving or opening.
Their claims had already fenced out the former owners, whose flushes therefore failed. Nobody looked at any outcome.
The same held for a database whose owner had just crashed, or that had none, since a leaving node was never given a lease.

**Fix.** A database closes as soon as it is open, and [the last writer to stop](../last-writer-to-stop.md) checks every manifest and flushes what is left.
A node that had joined, and was still reading the limits at its signal, used to exit at once. It now stops like any other.

**Test.** `a_backup_is_complete_once_every_node_has_stopped` in the simulation. Before the fix, 48 of its first 100 seeds lost acknowledged records. Afterwards 3,000 passed.

**Cost.** See the decision.
