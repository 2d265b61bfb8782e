# A copy in another region

**Problem.** Both ends of `backup` took one region, endpoint and key from the environment, so it could not leave its region. The provider's replication needs versioning, which would keep every log slot, and it may deliver a manifest before its files.

| Option | Verdict |
| --- | --- |
| Write each log slot to two regions | Loses nothing, but puts the distance and a second store's outages into every acknowledgment. Not built. |
| Copy the logs as they are written | Would lag by seconds. But the copy would need fences, seals and replay points of one moment, which [a backup](backup.md) avoids. Not built. |
| **Repeat the backup** | Chosen. It was already incremental, and safe to interrupt at every write. It lags by the flush interval and a round. |

An end is set by a file of variables, which replaces the environment. Overlaying keys on the environment would send one account's session token with another's key. The region and endpoint are overlays, since one role for two regions is the common case.
Buckets of two S3-compatible stores may have the same name, so the check that a target lies outside its source now compares endpoints too.

Tried with a wrong key, a round took 20 s, logged dozens of warnings and blamed the rules. Each round now begins with the probe that names the end and the fix.

The follower retries after any failure but a refusal of the pair itself. That includes a copy on which nodes have run, so a follower that its supervisor restarts after a failover cannot overwrite the live cluster.

`regions.rs` runs two MinIO servers with different keys and regions, kills the first, serves all flushed records from the second, and moves back. Not measured: a round's time on a large cluster. It reads every database's manifest, also the dormant ones', which a follower could remember.
