# A thread's spare blocks

## The problem

In the wide shape, with 1,000 tenants and small senders, the allocator was the largest single cost: about 12% of three nodes' CPU. It was 5% at the incident's peak.
Most of that was in taking a block from a free list, which is a few instructions. So it is probably a cache miss: mimalloc reuses a freed block only after the others of its page, and a write's blocks are often freed by another thread.

## What was built

Each thread keeps the blocks of up to 8 KiB that it freed last, 16 KiB of each size, and takes those first. Sizes are rounded as mimalloc rounds them. A thread gives its spares back when it ends, and when the node returns free pages.

One node with and one without them ran side by side, on cores that other work shared. Each took 1.2% of the wide shape, in 300 tenants and 24 ranges, for 35 s. Neither had link-time optimization.

| | Without | With |
| --- | --- | --- |
| Write threads' CPU, s | 12.1, 12.6, 9.1 | 11.8, 12.0, 8.5 |
| All CPU, s | 17.1, 15.2, 12.2 | 16.6, 14.7, 11.9 |
| Resident at the end, MiB | 659, 865, 537 | 676, 931, 659 |
| Samples' acknowledgment p99, s | 1.4, 15.9, 0.7 | 1.6, 16.2, 1.0 |

So they save about 3%, a quarter of what the profile promised. Memory and waits were higher in all three runs. The spares themselves are at most half a MiB a thread, and the runs ended at different points of a flush, so the cause is not known. Other work starved the second pair.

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
