# Deleted lines stayed in `scratch/`

**Found by** reading the code, and shown by an outside test.

**How it showed.** A gateway with `--cross-zone-via-bucket` was killed. Its lines were then deleted, and their text was still in the bucket 15 minutes after `processed`.

**Cause.** A gateway deletes its own staged objects, and only the hourly janitor took those of a dead one.

**Fix.** Before an owner reports a purge, it deletes the staged objects that are older than a write's deadline.

**Test.** `no_object_that_a_killed_gateway_has_left_outlives_a_deletion`, in the simulation.

**Cost.** One LIST for each purge of a database.
