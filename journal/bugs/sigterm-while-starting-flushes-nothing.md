# A writer that got SIGTERM while it started exited with 0, and flushed nothing

**Found by** an outside test of stops. 0.6.0 does the same.

**How it showed.** A node crashed, was started again, and got SIGTERM while it still read the map. It exited with 0, and a backup had 0 of 100 acknowledged lines.

**Cause.** `serve` took a node that had not joined to owe nothing. But any writer may be [the last to stop](../last-writer-to-stop.md), which flushes what a crash has left.

**Fix.** A writer finishes its start, and then stops like any other. If the store keeps it from starting for another 10 s, it says so and exits with 1.
That is what the 115 s of a stop leave beside the flush. A node that is no writer still exits at once.

**Test.** The outside test's script, by hand. The simulation cannot show it, since it starts nodes without `serve`.

**Cost.** A writer that is waiting for the store takes up to 10 s to obey SIGTERM or Ctrl-C.
