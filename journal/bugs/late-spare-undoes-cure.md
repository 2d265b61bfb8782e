# A spare that was stored late undid the cure of a lost map

**Found by** the simulation, when another fix changed its timing.

**How it showed.** The store refused a spare, and the map was deleted. The last spare was copied over it just as the store recovered. Every node refused that map as too old, until the copy was repeated.

**Cause.** The coordinator went on retrying the newer spare, although it knew that the map was gone.

**Fix.** It writes no spare while its polls find the map damaged.

**Test.** `sim::spares::the_epoch_after_a_cure_starts_past_every_record` failed without it.

**Cost.** None. A PUT that has already left can still land, and the error then says to copy again.
