# `treering fsck` took the node that it asked past its memory

**Found by** the outside test of the operator's tools. d01889f has it too.

**How it showed.** On a sound bucket with 1 GB of lines, a node of 512 MiB went from 54 to 715 MiB, and nearly all its writes and queries got 503 meanwhile.

**Cause.** It checked eight files in each of eight databases at once, read each whole, and kept a cache of 256 MiB, whatever `--memory` was. The check of lines
also fetched all of a file's blocks together.

**Fix.** A file's checksum is taken over pieces of 2 MiB, and lines are checked 32 blocks at a time. The databases at once and the cache follow an eighth of `--memory`,
and a node runs one check at a time. Streaming one GET would not have helped: the store's client reads each body whole, so that it can retry it.

**Test.** `a_check_of_a_large_bucket_stays_within_the_memory`. Its node of 256 MiB peaks at 154 MiB, and did at 408. A first version with 512 MiB passed without the fix.
The finder's script now peaks at 205 MiB, with no request refused.

**Cost.** A HEAD for each file over 2 MiB, and a GET for each 2 MiB. Under 4 GiB, a node checks fewer databases at once.

**Not counted** are one database's replayed tables and its series, which the check holds as its owner does.
