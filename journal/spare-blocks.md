# A thread's spare blocks

## The problem

In the wide shape, with 1,000 tenants and small senders, the allocator was the largest single cost: about 12% of three nodes' CPU. It was 5% at the incident's peak.
Most of that was in taking a block from a free list, which is a few instructions. So it is probably a cache miss: mimalloc reuses a freed block only after the others of its page, and a write's blocks are often freed by another thread.

## What was tried

Each thread keeps the blocks of up to 8 KiB that it freed last, 16 KiB of each size, and takes those first. Sizes are rounded as mimalloc rounds them. A thread gives its spares back when it ends, and when the node returns free pages.

One node with and one without them ran side by side, on cores that other work shared. Each took 1.2% of the wide shape, in 300 tenants and 24 ranges, for 35 s, or 25 s in the last three pairs. Neither had link-time optimization.

| | Without | With |
| --- | --- | --- |
| Write threads' CPU, s | 12.1, 12.6, 9.1; 5.1, 5.7, 5.2 | 11.8, 12.0, 8.5; 5.0, 5.3, 5.2 |
| All CPU, s | 17.1, 15.2, 12.2; 6.7, 7.2, 7.1 | 16.6, 14.7, 11.9; 6.6, 7.3, 5.9 |
| Resident at the end, MiB | 659, 865, 537; 421, 552, 431 | 676, 931, 659; 428, 627, 490 |
| Samples' acknowledgment p99, s | 1.4, 15.9, 0.7; 0.5, 0.5, 0.4 | 1.6, 16.2, 1.0; 0.4, 0.5, 0.4 |

So they save about 3% of the write threads' CPU, a quarter of what the profile promised. But resident memory was 2 to 23% higher, in all six pairs. The spares themselves are at most half a MiB a thread, and the runs ended at different points of a flush, so the cause is not known. Other work starved the second pair.

**They were taken out.** A fresh page can cost 25 µs, and 3% does not pay for unsafe code in the allocator. The patch is in [`experiments/spare-blocks`](../experiments/spare-blocks/README.md). Allocating less is the way left.

## What else the wide shape spends

Three nodes with 48 ranges took 3 to 4% of it, with 1,000 tenants, in 9011a1da. These are shares of their CPU after the cold start, with what each calls.

| Work | Percent |
| --- | --- |
| Requests at the gateway, from HTTP to their parts | 22 |
| zstd of small parts, and its undoing | 11 |
| Tables of samples, on owners | 10 |
| The limit on series | under 1 |

The limiters of series and streams were suspects, and are not the cost. Nor is the dealing of limits, which runs only for tenants that have one for the whole cluster. The benchmark sets none, so [its known cost](bugs/handoff-fails-writes-under-series-limit.md) was not measured again.
A share that changes no count no longer looks its tenant up.
