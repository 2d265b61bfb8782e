# A steady load keeps its pages

**Problem.** On the test machines the first touch of a page takes about 25 µs, so a node keeps its free pages, and [was believed](resident-memory.md) to take no faults under a steady load.
A record of every fault's address showed otherwise. In 80 s of steady lines or spans, a fifth to a quarter of the faults were on pages that the process had touched before.

A trace of `madvise` named the cause. Pages went back when resident memory was a quarter above the peak of the live heap, on the view that the rest was not needed.
But blocks of mixed sizes on many threads never fit together exactly, and [resident memory is 1.4 to 1.8 times the heap](passes-over-lines-and-spans.md). So a steady load met the rule again and again, as often as every 33 s.
Each time **all** free pages went back, with those that the next flush needed. The rule's tests had modelled an allocator that wastes nothing.

| Option | |
| --- | --- |
| A wider margin than a quarter | It would have to follow the load's fragmentation |
| mimalloc's own delay for purging | It is one time for a whole arena, so it also purges pages that were freed a moment ago |
| **Give pages back only once the heap's peak has itself fallen,** by the same margin | Chosen. Nothing changes while memory is short |

## What it gained

`FLUSH=30s SETTLE=1s experiments/two-nodes/load.sh BINARY PORT 200 --scale 0.04 --dashboards 10`. One build without link-time optimisation ran with each rule at once, on the same three cores.

| Both nodes | Before | After |
| --- | --- | --- |
| Page faults, thousands | 635, 616 | 507, 522 |
| The same, less one for each page of the peak | 134, 119 | About none |
| Peak resident memory, MiB | 1,958, 1,942 | **2,010, 2,059** |
| CPU, s | 119.8, 122.3 | 118.1, 120.4 |

The price is 3 to 6% more memory at the peak. How that grows over hours was not measured: the rule for a shortage, above 60% of `--memory`, still bounds it.
Pages that a burst touches between two measurements, which are 100 ms apart at most, now stay until the load falls or memory is short.

**A wrong guess:** that large buffers which grow were the cause. They showed no `mremap`. Those that shrink do give their tails back, which came to 1 MiB a second for spans, and was left.
