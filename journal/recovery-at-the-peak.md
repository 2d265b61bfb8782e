# How far 0.6.0 missed the promise of recovery

The promise is that the loss of one node delays no write by over 1.5 s and no query by over 2 s. The guarantees of 0.6.0 told of these runs in place, and excepted a node that loses only its link to the store.
A promise with its misses written into it reads as a weaker one. So the page now has the promise alone, each miss is a known issue, and the runs are here.

At small loads, a few writes [have taken 1.7 s](outside-check-final.md#with-cores-to-spare) when a node was cut off or returned.
[The benchmark's full incident](../docs/performance.md#the-incident) misses it by far more. At its peak, a standby has two nodes' queries and cold caches,
and the cluster's idle cores do not help it. [Nine runs](where-the-time-goes.md#the-fifth-run-0b9bef3a) on 48 writers showed this after one of them was killed:

| | Seven runs | The two whose store was short of cores |
| --- | --- | --- |
| Acknowledgment p99 | 0.6 to 0.9 s | 25 and 27 s |
| Query p99 | 3 to 9 s | 20 and 14 s |
| Failed queries | 0 to 1,600 | 10,800 and 4,800 |

None of them lost a record or gave a wrong answer. [A few other faults](../docs/known-issues.md#after-a-fault) make writes wait 2 to 4 s at any load.
