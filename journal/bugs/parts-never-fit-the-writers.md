# A request whose parts never fit the writers got 503 for ever

**Found by** a reading of [an earlier fix](shared-resource-copied-for-each-range.md).

**How it showed.** Two nodes of 512 MiB had 64 ranges. A request of 16 MiB, whose four resources were copied to each range, got 503 at each of eight attempts. A sender would repeat it, and hold back what follows.

**Cause.** The gateway charges parts as compressed, and writers hold them plain. Only the gateway's own shortages ever became a 413.

**Fix.** A writer's overload counts as such a shortage if the request's plain parts exceed the gateway's whole budget for requests, 15% of `--memory`. It becomes a 413 after 10 minutes of attempts.
A smaller request that the writers refuse meanwhile starts that time anew, since the cluster is then overloaded.

A 413 at once was weighed. But a request with one such resource, whose parts come to about 250 MiB, was stored on those nodes, so no size alone shows that a request is hopeless.

**Test.** `parts_that_never_fit_the_writers_get_413_unless_small_requests_are_refused_too`, with a stand-in for the writers.

**Cost.** None measured. If the large request itself gets smaller ones refused on its gateway, it goes on getting 503.
