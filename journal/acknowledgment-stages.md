# Where an acknowledgment's time goes

**Problem.** A request waits for every writer. The histogram of its duration showed that writes were late, and not whether the store, the tick, a core or one node was the cause.

| Option | Why not, or why |
| --- | --- |
| A histogram for each stage of each part | A request has up to 192 parts, and most are not on its critical path. Their times do not add up to anything that a sender sees. |
| Histograms at the writers | The same, and they cannot say which writer a request waited for |
| **The gateway divides each request's time along the way of its last part** | The stages add up to the request's time. It costs one lock for each request, and four durations in each reply. |

The writer times a message and not a part. It takes the log's last stored slot for the part's own, which is wrong only if a later slot lands before the part has been applied. Giving each record's
waiter its slot's times would have changed the trait between tables and the log.

A second trip, as for labels or after a failover, counts whole as `retry`. So new series show there, although most of that time is a tick and a PUT.

**Test.** In simulation, one of three writers has PUTs that take 400 ms longer. The stages add up to within 4% of what the senders measured, `store` has that time, and every request names that writer.

Series by writer grow with the square of the cluster: three for each pair of nodes, or 6,900 at 48.
