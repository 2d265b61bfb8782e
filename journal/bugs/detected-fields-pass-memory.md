# `detected_fields` took many times its query's memory

**Found by** a reading of the code. On a node of 512 MiB, one line of 500 kB took the process from 56 to 436 MiB, and later queries got 503. So did a line of 1,200 fields under a key of 4,000 bytes.

**Cause.** The search for each field's `jsonPath` built the names of the fields before it again, in an arena that was kept for the whole line. The paths, the nodes of each field's
sets, and the reply as JSON values were not counted. The `json` stage of any query also checked its arena only on entering an object, so keys with `null` under a long one were unbounded.

**Fix.** The arena is reset between searches, which also give way. Fields, paths and the reply are charged, and the reply is written an item at a time. `json` checks its arena at each nested key.

**Test.** `fields_take_no_more_than_their_query_may_hold`. With 32 MiB allowed, its four cases took 256 to 605 MiB before.

**Cost.** A sample with very many fields gets 422: on that node, between 100,000 and 300,000 of them.
