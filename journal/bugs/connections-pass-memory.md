# Very many connections took a node past its memory

**Found by** comparing the manual's known limits with its promise that a node stays under `--memory`.

**How it showed.** 9,000 connections each sent 70 kB of a request's head, and no more. A node of 512 MiB passed that. No credentials were needed.

**Cause.** A connection's buffer, of up to 72 KiB, was counted nowhere, and nothing limited the connections or the time for a head.

**Fix.** Each connection counts by the most that it has read between two replies (`serve/connections.rs`). Past a fifth of the memory, the longest silent are
closed, of those that the node is waiting for: idle ones, and ones in mid-request. A peer's connection stops counting once it is upgraded.

**A first version** also closed connections that awaited their reply, once they held half of that share. The attack on the fix showed that 3,000 ordinary senders on
a node of 1 GiB then got no replies, where d01889f answered them. Those are now closed only if they alone take two fifths of the memory.

| Also weighed | Why not |
| --- | --- |
| A time limit on heads | The buffers fill in seconds |
| Accepting nothing while memory is short | Peers use the same port, and connections that are already open can still grow |
| A limit on connections, by their largest buffer | A tenth of 512 MiB gives 730, which ordinary senders with small heads would meet |
| A 503 past a number of requests in progress | One tenant's storm would take every place, before the fair queues see it |

**Tests.** `connections_that_stop_in_mid_request_stay_within_the_memory_and_keep_nobody_out`, whose first half had been failing as expected,
`senders_whose_requests_have_arrived_are_answered_though_their_buffers_pass_the_share`, which failed on the first version, and two in `connections.rs`.

**Cost.** A clock reading for each read and write of a socket. Past the share a client sees a closed connection, and not a 503. Senders retry both.

A newcomer could still be closed in place of a flood that the node read late: see [trusted-tests.md](../trusted-tests.md#the-three-tests).
