# A fine clock's line on a whole second doubled through a gateway that had not seen its stream

**Found by** [an outside test under faults](line-doubled-in-one-fault-run.md). It was first taken for undecidable, and the tests' clock was kept off whole seconds.

**How it showed.** One line in 1,000 of a millisecond clock falls on `.000`. If it was its stream's only one in a request, and was resent in other company after a restart or a failover, it counted twice.

**Cause.** One line does not show its clock, so each gateway remembered the streams that it had seen with finer times. A new gateway remembered none.

**Fix.** The gateway's memory is gone, and it always knows such a line by its request. The writer has the stream's other lines. If they show a finer time, it stores the line as known by its content, which is an alias of every request's copy.
It looks in memory first. It reads the files' indexes only if the line may have a copy, and then once for each active stream. A gateway of 0.6.0 could give either origin, so this needs no switch.

Asking the files for every lone line would also cover a retry that arrives, at a new owner, before its original is stored. But every quiet access log would then search all files.

**Test.** `resends_in_other_company_count_once_and_a_coarse_clocks_twins_all_count`, with flushes, compactions and new owners, and `a_fine_clocks_line_on_a_whole_second_counts_once_through_gateways_that_never_saw_its_stream`.
The tests' clock reads whole seconds again.

**Cost.** Each gateway needs 4 MiB less. A lone line that has a copy, in a stream with only whole seconds, waits once for the indexes of its database's files.
For 120,000 lone lines in 2,000 streams, in two runs, a node used these seconds of CPU:

| Lines | Before | After |
| --- | --- | --- |
| At milliseconds | 1.00, 1.02 | 1.01, 1.08 |
| At whole seconds | 1.11, 1.12 | 1.17, 1.18 |
| Twins of one second | 2.58, 2.63 | 2.58, 2.69 |

**What remains.** The line still counts twice if no finer line of its stream is stored in its epoch yet, where a gateway may have known the stream from the epoch before.
And a stream that mixes both clocks loses a lone twin through every gateway, and not only through those that had seen its finer lines.
