# The map has named fields, and is polled with If-None-Match

**Problem.** The map was postcard, whose fields have no names. 0.4.0 had to append three optional values after the body, which 0.3.0 dropped. And every query
downloaded the whole map to confirm it: `every-query-downloads-the-map` showed it with 29 days of history.

## The encoding

Maps with random boundaries, versions and expiry times. Each time is the best of 20 on one core of a busy machine, to encode and to decode.

| Epochs and ranges | Postcard | MessagePack with names | **That, with zstd 1** |
| --- | --- | --- | --- |
| 2 of 48 | 3.6 kB, 4 and 6 µs | 8.7 kB, 12 and 17 µs | 2.5 kB, 34 and 31 µs |
| 120 of 192 | 782 kB, 0.7 and 0.8 ms | 1,648 kB, 1.7 and 2.3 ms | 514 kB, 4.9 and 3.4 ms |
| 10 of 1,920 | 638 kB, 0.6 and 0.8 ms | 1,423 kB, 1.5 and 2.1 ms | 393 kB, 3.4 and 3.0 ms |

Names alone double the size. Compressed, the map is a third smaller than before, for 3 ms on each node every 3 s at the design limit. Names only at the top level would have been
as small, but members and leases will gain fields too.

A node drops the fields that it does not know when it writes the map. Keeping them was weighed: an old coordinator would then carry a field that it does not keep true. So a new field is set only under a cluster version that has it.

## The conditional GET

A 304 to a request that was sent after the query came confirms the map as the bytes did. So the model of fresh reads is unchanged.

The condition is the ETag of the last *read* object, and not of the node's newest map. Cluster time follows the timestamps on those reads. With the newest map's ETag the coordinator, which writes
each version itself, would have got only 304s and no timestamps. So each node still downloads each generation once, which is every 3 s.

| The script, with 116 epochs of 192 even ranges | A query | An idle node |
| --- | --- | --- |
| 0.4.0 | 304 kB | 301 kB a second |
| Both changes | Under 0.1 kB | 1.1 kB a second |

Even boundaries compress far better than real ones. By the table above, compression alone would leave a real map at two thirds, and the condition alone leaves a third of the idle traffic and none of the queries'.

The number of GETs is unchanged, and so is their price.
