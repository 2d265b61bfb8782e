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

## The writer's share

One node of three cores took 16% of Larkspur, which is an owner's share when six of twelve own. The store took exactly 100 ms, and shared those cores with the generator. Cells are means in ms, from three runs of each in turn.

| The log's ticks and PUTs run on | `tick` | `store` | `apply` | `table` | Late writes |
| --- | --- | --- | --- | --- | --- |
| The threads for writes | 127.5, 129.5, 129.5 | 110.3, 112.8, 110.2 | 18, 22, 24 | 4.4, 5.5, 7.0 | 0, 0.05% and 0.17% |
| **A thread of their own** | 126.4, 126.5, 126.3 | 107.9, 108.5, 111.0 | 22, 19, 24 | 4.9, 4.9, 5.1 | 0, 0 and 0.06% |

I expected tens of ms from the thread, since an upload takes many turns. It gives about 4, over `tick` and `store` together, which is near the noise.

So the writer adds 35 ms to a tick and a PUT, and `apply` is most of that. A profile has about 8 ms of CPU a tick there: 3.5 to publish samples, and 2.6 to note lines by hash. The rest is probably the wait for a core, since a
whole tick's requests finish at once. Signing a slot for a store without TLS takes another 2.8 ms. At 12% of Larkspur `apply` was 11 ms, and at a light load 3.

With PUTs of up to 200 ms, that leaves a tick of 275 no margin at an owner's full share. Lines could be hashed while they wait for the tick, which was not built.
