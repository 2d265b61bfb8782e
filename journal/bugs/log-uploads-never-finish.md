# After an outage, a log's backlog never crossed a narrow link

**Found by** the outside test under stress (`log_uploads_never_finish`).

**How it showed.** Three nodes shared 5 MB/s to the store, which answered 503 for 30 s. All load then stopped. The backlog of 96 MB took 569 s
and 2.8 GB to store, and no write was acknowledged meanwhile.

**Cause.** The store's client knew only an attempt's age. Anything slower than 30 MB/s got two copies, and each attempt was cut off after 10 s
however far it had come. The copies made the link slower, which called for more copies. [Flushes](flush-never-finishes.md) and
[openings](opening-starts-over.md) failed in the same way.

**Fix.** The HTTP client reports the bytes of each body as they pass (`bucket/watched.rs`), and hedges and time limits count from the last
progress (`store/progress.rs`). An attempt of which no byte passes is treated exactly as before.

| Trap | Rule |
| --- | --- |
| An upload fills its buffers at once, and then seems silent until they drain | Bytes of the first 50 ms are no progress. Silence is allowed for as long as 512 KiB take at the speed that the node's other transfers show |
| At first no speed is known, so copies are sent | A copy is dropped as soon as an attempt that is further moves |
| One bad connection trickles, and never falls silent | It is copied if another transfer is eight times as fast. Under 16 KiB is no progress |
| A proxy takes a whole body at once | One attempt's limit still doubles |
| Eight full slots share the link, and none is acknowledged before the first | Past 8 MiB, a slot waits while those in flight need over 2 s |

The fixed limit of 300 s on any request went too. Connections were bounded already (256 requests each way, 8 slots, 32 requests with copies).

**Result.** The script's first acknowledgment comes after 19 s, and the link carries 96 MB.

At a store that swallows every slot, the two copies leave after 0.28 and 0.86 s, or 0.34 and 1.03 s for 2 MB, within 20 ms of what they did before.
With one PUT in five swallowed, 4 of 80 writes got a 503 in one run, and none in a run before the fix. The likely cause, not confirmed, is three
attempts that all hang by chance: they then wait out their 10 s, now as before.

**Tests.** `store::slow_link`, on a simulated link, and the e2e test `slow_link`, on real sockets. With progress ignored they carry 408 MB for
96, and 40 MB for 8.9. Three of the simulated ones pass either way: they hold a hung or trickling request to being replaced as quickly as before.

**Cost.** `object_store`'s HTTP client takes only whole bodies and hides its builder, so `bucket/connection.rs` builds one from the same
options, and must follow that library when it gains one. The user agent is now `treering`. On a link that is full, an upload that hangs is
copied later, by the time that 512 KiB take there. A lone trickling connection, with no other transfer to compare it with, is not replaced.

**Rejected without building.**

- Seeing an upload's progress by when the library drops its pieces. It holds them all to the end.
- Learning the link's speed from finished requests alone. In the collapse none finishes, and small ones show latency, not speed.
- No copies at all while the link is full. A slot that hangs beside a slow flush would hold writes for 10 s.

**Not shown.** The incident at its full size has not been run again.
