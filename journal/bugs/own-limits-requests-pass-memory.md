# Tenants that read their own limits together took a node past its memory

**Found by** the outside test of memory.

**How it showed.** With a limits file of 1.3 MB, 100 requests for `/api/v1/user_limits` took a node of 1 GiB past 1,280 MiB.

**Cause.** Each parsed the whole file on a thread of its own, with about 20 MiB.

**Fix.** They take turns at one parsed copy, which is renewed when the text changes.

**Test.** `tenants_that_read_their_limits_together_share_one_parsing_of_the_file`.

**Cost.** A node that has been asked keeps that copy.
