# A full `--cache-dir` aborted the node

**Found by** an outside test that filled the cache's volume. The node ended within a minute, and again after each restart. Nodes with equal volumes would fill together.

**Cause.** `foyer` 0.22 panics after a failed write, and a panic aborts a release build. Its files are sparse, so the space was never ours. [The earlier test](../query-caches.md) damaged what it read, and never failed a write.

| Option | Verdict |
| --- | --- |
| Reserve the files' space at the start | Covers a full ext4 or XFS. It covers neither a file system that copies on write, nor a disk that fails or turns read-only |
| Turn the tier off at its first write error | The library panics before it reports one |
| Give it an I/O engine that hides write errors, since it copes with damage | The first plan. The trait is public, but the types in its methods are not, so it cannot be implemented outside the library |
| **A ring of files of our own** | About 230 lines, and the library and its dependencies go |

**Fix** (`serve/disk_cache/regions.rs`). Entries are appended to numbered files, and the oldest file is deleted to make room. A failed write drops its entry and the oldest file, so the ring shrinks to what the disk has,
and grows again, with no limit to tune. Each entry's checksum covers its cluster, key and bytes. One thread does all changes and the recovery, so a stuck disk no longer holds up a start.
A folder that cannot be made is now a warning: a node must start on a failed disk. The files of earlier releases are deleted, since a later deletion could not scrub them.

**Cost.** The cache is cold once after the upgrade. A damaged length hides the rest of its file, where the library had an index. Recovery reads one header for each entry. Neither speed was measured.

**Tests.** `a_full_disk_loses_blocks_only_until_it_has_room` and `a_folder_that_cannot_be_used_is_no_error` are new, and know the new files, so they could not run on the old code. The outside test is what failed before.
The two tests of damage aim at the new layout's headers.
