# A compaction of spans took a gigabyte on any node

**Found by** the outside test of memory.

**How it showed.** A node of 512 MiB took 6.6 million small spans, each a trace of its own. Their first compaction took it to about 1 GiB. Under a cap it was ended, planned the same job after each restart, and was ended again.

**Cause.** A job could have 6 million spans whatever `--memory` said, at an assumed 64 bytes each. A merge holds about 200 bytes for a span with its own trace, and 310 if the input is a segment.
Every other size in the three engines was a constant too: pools, dictionaries, read-ahead and files of 64 to 96 MiB each.

**Fix.** One number, the `Workspace`, says what a flush or compaction may hold: a quarter of `--memory`, divided among the jobs that run at once, and at most 1 GiB. Plans are made for it, and it
travels with `Files`, so that the buffers of samples, lines and spans all shrink with it below 512 MiB. A flush with more spans than a job may take writes several files. A merge of indexes
divides its read-ahead among its runs. A compactor refuses a job that was planned for more memory than it has, and the owner then computes it.

**Test.** `traces_of_one_span_are_compacted_and_expired_within_the_workspace` counts the heap. Some seeds of the models of lines and spans now run in a tiny workspace.
The first case, with 8 million spans, peaks at 314 MiB.

**Cost.** A job takes at most 3 million spans, where it took 6. Nodes with under 4 GiB write smaller segments, and those with under 2 GiB smaller files of every signal, so their queries make more requests.
That was not measured. A flush that is cut into several files has no spare index. No format or message changes.

**What did not work.** A flush's file was first allowed nearly twice a job's spans, since a flush is cheaper to merge than a segment. That passed the workspace, and retention would later have had to rewrite the segment.

**Left.** Retention and deletions rewrite a segment whole. One that a much larger node wrote can still be too much for a small owner that has no larger compactor beside it.
