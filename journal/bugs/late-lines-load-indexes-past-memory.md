# Late lines loaded every index at once, and ended the node again at each restart

**Found by** the outside test of memory.

**How it showed.** A tenant had 100,000 streams, with lines all over the past hour. Then 64 pushes of 20 late lines took a node of 1 GiB past 1,280 MiB, and their retries ended it again.

**Cause.** To [name twins](../twins-in-any-order.md), each request decoded the index partitions of every file that its lines overlap, and held them all. Nothing bounded that, or the number of such requests.

**Fix.** A search holds a partition only while it reads it. All searches of a node share 32 MiB for indexes, 16 for times and 32 for text, and wait their turn for those.
A limit on the number of searches would have been simpler. But most read one small partition, and after a takeover nearly every retry makes one, so they would have queued for the store's latency.

The outside test's 64 pushes are now stored within 4 s, and the node's peak is 615 MiB, in a debug build.

**Test.** `late_lines_hold_few_indexes_at_once_however_many_files_they_overlap` failed before, with 189 MiB. Its first form had a cache of 4 GiB, and so measured only that.

**Cost.** Late lines can wait for each other. One that overlaps many files still decodes their indexes, unless they are cached.
