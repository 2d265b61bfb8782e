# One tenant's unreadable entries kept every core from other tenants' writes

**Found by** the outside test of limits and bad input. 12 clients each sent 270 KB of gzip that was 60 MiB of `0,` entries in Loki's JSON. Another tenant's small writes got "cores are busy", 18 of 18.

**Cause.** A turn on a core lasted for a request's whole decoding, here 13 s, and a write waits for only 4 s. A small compressed body also kept its runtime thread. Refused entries did not count against the rate.

**Fix.** A body of over 4 MiB, once decompressed, is decoded off the runtime's threads, and after 500 ms the next request may share its core. It keeps its place in its flow, so a flow still decodes at most two for each core. Refused records count against the rate.

**Test.** `a_request_that_takes_long_to_decode_does_not_keep_the_core_from_other_tenants` and `unreadable_entries_count_against_the_rate`. Both failed before.

**Cost.** More than `--cores` long requests may be decoded at once. A tenant that sends many unreadable records reaches its rate sooner. Exemplars and metadata that are stored still do not count.
