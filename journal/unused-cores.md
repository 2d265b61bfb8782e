# Cores that stand idle while queries wait

**Problem.** The [budget](one-order.md) leaves to other work the cores that writes do not need, and counts a write thread as needing one while it waits for one. That protects writes, since the figure rises as they are delayed.
But threads also wait in bursts and wake-ups. At full size, a typical busy node's write threads ran for 0.8 cores and waited for 1.5. So flushes, followers and queries shared 1.7 threads, while 1.3 of four cores were idle and queries were refused.

## Options

One node on two cores took writes beside a flood of queries. Other programs also used those cores, by an amount that changed from run to run, so these figures are rough. Each cell has one figure for each run.
`experiments/cores-by-cpu-time` has the switch.

| Writes' need is | Light writes: answers a second | Ack p99, ms | Heavy writes: answers a second | Ack p99, ms |
| --- | --- | --- | --- | --- |
| Their threads' running and waiting, as before | 44, 39 | 410, 411 | 18, 23, 5 | 414, 416, 3,730 |
| The CPU time used outside the budget | 33, 50 | 407, 412 | 23, 22 | 431, 2,970 |
| That, less one core for the budget's own waits | 46, 62 | 412, 411 | 29, 24, 17 | 1,100, 1,050, 17,000 |
| The same, with the budget's threads at niceness 10 | | | 22, 22, 7 | 406, 414, 5,420 |

CPU time alone cannot tell a writer that needs little from one that gets little. Beside a neighbour it hands the writes' share to queries, just when writes are late.
Niceness mended that in two runs of three, but it [gives the cores to other programs](cpu-priority.md). A process that may raise its priority could instead raise its write threads'. That is the next thing to try.

**Chosen:** keep counting waits, and take off the cores that were measured to be unused in the last 250 ms: idle by the kernel's count, and within the process's own `--cores`.
On a full machine that is nothing, and the budget is as it was. Its gain has not been measured, for want of an idle machine. By arithmetic that typical node's other work gets 3 threads in place of 1.7, and fewer as it uses them.
