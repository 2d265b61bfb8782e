# Metadata could not be read behind many gateways

**Found by** a reading of the code.

**How it showed.** With 2,000 metrics stored 150 times over, `/api/v1/metadata` failed for want of memory under a limit of 48 MiB. It also refused over 2 million lines, which
48 gateways reach with 14,000 metrics.

**Cause.** Each gateway stores each metric's metadata every 30 minutes, and the query held all copies before it dropped any.

**Fix.** It reads a page at a time, and holds only distinct lines. The limit on lines is gone.

**Test.** `metadata_that_many_gateways_stored_takes_the_memory_of_one_copy`, which failed before the fix.

**Cost.** A round trip for each 32,768 lines.
