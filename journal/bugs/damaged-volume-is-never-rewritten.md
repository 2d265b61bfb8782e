# A volume of the archive that was cut short stayed so

**Found by** the outside test of the archive and of repairs.

**How it showed.** Both copies were cut short, minutes apart, while a node had the volume in memory. After a restart no node could start.

**Cause.** The sweep looked only at names, and its PUT did not replace an object. The backup map's did not either.

**Fix.** The sweep reads each copy whose ETag it has not yet found sound. `Bucket::put_unless` replaces a damaged volume or backup map.

**Test.** `sim::archive::volumes_and_filters_that_are_cut_short_are_named_and_written_again`.

**Cost.** A new coordinator reads both copies of every volume once: 50 GETs for 400 days.

Comparing sizes would need no read, but would miss a flipped bit, and another release may compress the same epochs differently.
