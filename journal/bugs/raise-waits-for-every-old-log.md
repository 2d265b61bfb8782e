# A raised retention waited for a listing of every past writer's log

**Found by** the outside test of the core, with no fault. [Sealing a dropped epoch's writers](frozen-writer-fills-dropped-epoch.md) had caused it, so no release has it.

**How it showed.** With 303 logs of past writers, `treering settings` failed after 20 s, and for 36 s records within the new retention were refused as too old.

**Cause.** A raise waits until the abandoned logs are sealed. Each keeps its seal for the retention and a day, and they were listed one after another.

**Fix.** 64 are listed at once.

**Test.** `sim::drops::a_raise_takes_seconds_though_the_cluster_has_had_many_writers` has 1,500, and failed before.

**Cost.** Bursts of listings from the coordinator. The wait still grows with the logs, so by projection the command outlasts its 20 s from about 8,000.
