# A rate limit stopped an import for good

**Found by** the outside test of the operator's tools.

**How it showed.** Under `ingestion_rate: 10000`, an import of 10,000 series gave up in its first window, and again at each resumption.

**Cause.** Sixteen requests competed for a limit that admitted one each 11 s. Each gave up after 300 attempts, however the others fared.

**Fix.** A request's attempts count only while no other is taken.

**Test.** `a_write_waits_its_turn_for_as_long_as_others_are_taken`.

**Cost.** None. A limit that admits less than one request of 2 MiB in five minutes, about 400 samples a second, still stops an import with the node's message.
