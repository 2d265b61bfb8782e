# Planned handoff: grant first, stop last

A rolling restart may make no client wait over 2 s, and one ownerless range touches nearly every request.

The obvious order is release, then grant. Adding up its steps at 200 ms a request ruled it out before it was built:
drain and flush (0.6 s, plus the flush's CPU), wait for the map's one write a second (1.2 s), the successor's poll
(0.2 s), the takeover's five requests (1 s), and the first tick and PUT (0.45 s). That is 3.5 s before the successor has
loaded any series dictionary.

So the map names a successor beside the owner, and everything slow happens while the owner still serves: the map write,
the flush, and the successor's opening of the tables. The owner then holds its manifest still, so that those tables stay
valid. Clients wait only for the drain, the claim, the seal and the recording of the log's end. In the simulation, the
longest wait of a four-node rolling restart is 0.98 s for the median seed and 1.08 s for the worst of 20.

A gateway that the owner turns away tries the successor at once, from the map that it already has.

- The successor still seals the log, though the owner could tell it the last slot. One path for every takeover costs
  two requests, and keeps durability independent of any message.
- If the successor dies, even the old owner gets a new token, because it may already have stopped for good.
- If the owner does not answer, the successor asks to be made the owner, and counts the grant wait from the map that
  says so. Counting from the first grant would be wrong: that map still allowed the owner to answer reads.

## Crashes

The 7 s target is a sum: the lease (2.5 s), the next map write (up to 1.2 s), a poll (0.2 s) and the grant wait
(2.65 s). With L and the lease at 3 s each it does not fit, so both are 2.5 s. Replay and the first log PUT run during
the wait; only the acknowledgment is held. The worst of 20 seeds is 6.4 s.

A new coordinator starts every lease timer afresh, which would put a whole lease after the election. It makes one
exception: if its own heartbeats to the old coordinator were failing, the electing write also moves that node's leases.
Asking for 2.5 s of failed heartbeats missed this whenever the crash came just before a map write was due, and the
worst seed took 9.5 s. Asking for 1 s gives 6.4 s.
