# Very many connections take a node past its memory (open)

**Found by** comparing the manual's known limits with its promise that a node stays under `--memory`.

**How it shows.** 9,000 connections each send 70 kB of a request's head, and no more. A node of 512 MiB passes that. No credentials are needed.

**Cause.** A connection's buffer, of up to 72 KiB, is counted nowhere, and nothing limits the connections or the time for a head.

**No fix has been tried.** These were weighed:

| Option | Why not |
| --- | --- |
| A time limit on heads | The buffers fill in seconds |
| Accepting nothing while memory is short | Peers use the same port, and connections that are already open can still grow |
| A limit on connections, by their largest buffer | A tenth of 512 MiB gives 730, which ordinary senders with small heads would meet |

A fix has to count what each connection has read outside a request, and close the largest.

**Test.** `known_issue_connections_that_stop_in_their_heads_stay_within_the_memory`, in `e2e/overload.rs`, is expected to fail.
