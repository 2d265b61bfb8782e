# A starting node exited on an error that passes

**Found by** the outside test of connectors.

**How it showed.** For 15 s, PUTs got S3's 400 `RequestTimeout`, or GETs got an error under status 200. Nodes that started meanwhile exited.

**Cause.** Every 400 was taken for a mistake in the settings. The second case is [another bug](error-in-200-of-get-voids-deletion.md).

**Fix.** A node also waits out the codes which say that a request was slow, throttled or damaged on its way.

**Test.** `startup::so_it_does_after_a_400_that_asks_for_a_retry`.

**Cost.** None.

Waiting out every 400 would hide a wrong region for ten minutes.
