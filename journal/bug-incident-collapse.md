# The full-sized incident collapses the cluster (open)

**Found by** the benchmark's [runs of the incident](incident-with-queries.md), for 0.3.0.

**How it showed.** Writers of 3 cores stopped acknowledging from the surge on, in both runs. Writers of 6 did in two runs of three, when an epoch began at the
peak. Cold reads filled the store's links, the log's PUTs timed out, and the collapse outlasted its load.

**Fixed so far.** The outside test under stress showed three causes on one machine with a slow link: [a log's backlog](bug-log-uploads-never-finish.md),
[a flush](bug-flush-never-finishes.md) and [an opening](bug-opening-starts-over.md) were each copied and cut off without end.

**This is open.** Neither the full incident nor a scaled one has been run since, so nothing shows that those were enough. A node still paces its reads by
its own link, and not by the store's.

**Test.** None shows the collapse, which took 64 machines. `scripts/incident` runs the like on one.
