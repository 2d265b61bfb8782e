# The bytes of a new series, and who touches them first

## The problem

At full size the cold start's acknowledgment p99 was 9.4 s, against a target of 1. The founders were full for 12 s, with [1.0 to 1.4 of their 4 cores in the kernel](where-the-time-goes.md), where a first touch of a page takes about 25 µs.
A new series made its two nodes touch 0.22 pages, which at that price is 5 µs: as much as the whole target. The labels' index touched the most, with 18% of the faults.

## How it was measured

Two nodes with 48 ranges, a store and `treering bench --signals metrics --dashboards 0 --scale 0.1 --duration 6s` shared three cores. That is 1.8M new series. No build had link-time optimization.
Other work shared the cores, so identical runs differ by a third in CPU, and acknowledgment times say nothing. Faults and bytes repeat within a tenth. Versions took turns three times.
A fault costs about 2 µs here, so **what fewer faults gain in time cannot be seen on this machine.**

## What each change gained alone

| Change | Gain | Cost |
| --- | --- | --- |
| No zstd for new series' labels | User CPU fell from 18.2, 16.9, 19.3 s to 15.7, 15.8, 16.4. Side by side at half the scale, from 12.5, 12.2, 12.2 to 10.2, 9.8, 11.2 | A series logs 107 bytes and not 44, and sends 59 between two zones and not 34. Faults rose by up to 8% |
| A series keeps only what it does not share with its elder | Not measured alone | |
| The index keeps shared labels once for each run of up to 16 series | The live heap fell from 1,130, 1,149, 1,281 MiB to 968, 988, 969, and faults by 5 to 10%. In the wide shape, the heap fell from 1,080 to 895 MiB, and faults from 342,000 to 301,000 | No CPU is saved: 9.1, 10.3, 10.5 s became 10.2, 9.5, 11.0, side by side. Finding the runs is 1.5% of a profile |
| A part's labels overlap their cache misses | The index's look-up, with the helpers that it shares, fell from 16.8, 16.3, 16.6% of a profile to 14.5, 13.9, 14.2 | |
| `--memory-reserve 1GiB` | Faults under the load fell from 332, 336, 364 thousand to 19, 19, 21 | Each node holds up to a GiB more, and touched it in about 0.6 s before the load |

The builds of the third row also had a remembered series for each label's value, and the allocator's prefetch below.

**Leaving out zstd is a trade.** It saves 1 to 2 µs a series. The bytes are paid once for each series, so 30M add 1.9 GB to the log, and about 1.4 GB between nodes. But the writers' network devices carry about 220 more bytes a series.
Where a tunnel runs on their cores at 110 MB/s for a core, that is up to 2 µs by arithmetic, so it may gain nothing there. On an ordinary network it gains. Native histograms of under 256 bytes are no longer compressed either, which was not measured.

**The reserve.** [An earlier entry](table-lock.md#not-built) set it aside, since every idle node would hold it. That stands, so it is off by default: a node's default limit is half of the machine, and several may share one.
A thread allocates the reserve in blocks, frees them at once, and then asks the kernel to populate those addresses. So it holds nothing that a write could want, and the allocator gives the pages back like any others. It works only while a quarter of the cores are idle.
A thread of the lowest priority was not used: the call holds the address space's lock, and a starved holder would stop others. For these runs, the nodes read a `/proc/stat` in which other work of low priority counted as idle. Without that, the reserve rightly stayed empty.

## Where that leaves the targets

| | Target | Measured |
| --- | --- | --- |
| A new series on gateway, owner and standby | 5 µs | **Missed.** 7.6, 8.5 and 10.1 µs on real nodes, from HTTP to the store, and up to 11.7 on a busier machine. The tables and the encoder alone take 2.5 to 3.3, in the example `new_series` |
| 2.7M new series into one range, against eight | As fast | **Missed.** 4.3, 3.8, 3.4 s against 3.4, 2.6, 2.7, on three threads. With the cores as the limit, 2.5, 2.9, 3.1 against 2.6, 2.5, 2.9 |
| Resident memory over the live heap | 1.4 | 1.32 to 1.51, and 1.36 at the end, in one run of 150 s with all signals at `--scale 0.04`. Just after the wave above, 1.4 to 1.6 |

The profile is now flat: the index 14%, parsing a part 7, reading symbols 5, decoding the request 5. The allocator has 8, spread over all of them.

## What failed, and wrong guesses

- **A prefetch that waited.** To ask for a pair's cache line, the look-up took its address from a `boxcar::Vec`, which reads a flag in that very line. That one instruction was 4% of the nodes' CPU.
- **The first reserve vanished as the load began.** What a process frees before it turns purging off sets a deadline, and at that mimalloc purges every free page, once. Resident memory fell from 1,161 to 531 MiB in a second. A purge at the start now clears the deadline.
- **That blocks of just under 4 MiB would tile the allocator's chunks.** They left 13% of the pages untouched. Blocks of 2 MiB leave 6%.
- **Prefetching the allocator's next free block.** The allocator's share of a profile fell from 8.5% to 7.3. That does not pay for reading uninitialized memory, so it is in [`experiments/spare-blocks`](../experiments/spare-blocks/README.md).
- **That a smaller index would be a quicker one.** It writes fewer links, but must first compare the series.
