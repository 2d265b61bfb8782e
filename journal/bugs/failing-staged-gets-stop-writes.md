# Writes across zones failed while staged objects could not be read

**Found by** the outside test of zones.

**How it showed.** With GETs of `scratch/` throttled, 146 of 154 writes got 503, though the network was sound.

**Cause.** A gateway falls back on the network when the owner cannot read its object. But the store's client retried for 5 s, and a write has 4.5.

**Fix.** The GET has the 600 ms that the PUT has.

**Test.** `they_take_the_network_when_their_objects_cannot_be_read`, in the simulation.

**Cost.** While the fault lasts, each such write takes that much longer. The parts of a GET that is merely slow cross zones on the network.
