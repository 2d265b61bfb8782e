# Why a saturated node left cores idle

**Problem.** A node of four cores with hundreds of waiting queries left 0.4 to 1.1 of them idle, and gave queries under 0.9. With four polls under way, the budget's threads waited 1.5 cores for the kernel and 0.6 for the budget's lock.

**The limit** is no idle time while a task is ready.

## The trace

`perf` recorded every switch and wake-up on a node's four CPUs. [`experiments/idle-cores`](../experiments/idle-cores/README.md) has the scripts.

| Cores | One machine, a node on 4 of 32 CPUs | A machine of 4 CPUs, in the surge at full size |
| --- | --- | --- |
| Idle | 0.53 | 0.75 |
| Idle while a thread waited for another of the CPUs | 0.45 | 0.74 |
| The budget's threads that waited meanwhile | 0.80 | 1.7, of which 0.84 behind another of them and 0.58 behind a write |

So the work was there and had threads. **The kernel had put those threads on the same CPUs.** It looks for an idle CPU when it wakes a thread, and did that well. But a saturated node's polling threads never sleep, so only the balancer moves them.
It goes by weight, and one write thread outweighs nine lowered ones, which is the likely reason that they gather. When the write ends, its CPU stands idle.

The second cause was the lock. Nearly every sleep within a poll was on it, and the control, socket and write threads slept on it too. Its holder woke other threads, which often take the waker's CPU at once.
A holder at a low priority then waited for milliseconds. Threads are now woken after the lock is released.

## Options

Two nodes of four cores, with more queries than fit. All have the [strict order](strict-order.md). One run each, with a figure for each node:

| | Idle cores | Cheap queries' cores | The budget's threads waited |
| --- | --- | --- | --- |
| As it was | 0.44, 0.50 | 1.72, 1.64 | 2.4, 2.4 |
| Twice as many polls at once | 0.21, 0.25 | 1.87, 1.80 | 6.4, 6.4 |
| Each thread pinned to a CPU | 0.24, 0.18 | 1.77, 1.87 | 2.3, 2.2 |
| **A thread that shares its CPU with another poll sleeps, and another is woken** | 0.26, 0.28 | 1.92, 1.86 | 2.1, 2.2 |

The three gain alike. More polls made writes' threads wait longer (1.1 cores against 0.95), and leave more lock holders without a CPU. Pinning suits only a node that has its CPUs to itself, and cannot avoid one that another program has taken.
The chosen one leaves the choice to the kernel, and does nothing unless polls share a CPU.

## At full size

In the first 12 s of the surge, the six nodes that queries waited for had 0.08 to 0.34 idle cores. In a run before, on other machines, the fullest had 0.67. Much else had changed too, and queries still got only 0.4 to 0.65 cores of each, since writes and page faults took more.

**What is left.** On one machine a saturated node still has 0.25 to 0.4 idle cores, and threads sleep on the budget's lock about 700 times a second. Spinning first is built as a switch. Its one undisturbed run left 0.27 idle.

**The spreading's own gain rests on the one run above.** After admission had been rewritten, one undisturbed run without it left only 0.30 idle. In six further pairs, other programs took up to half of the CPUs in one run or both.
The writes' p99 was worse with the spreading in four of those and better in two, and followed what the others took. So a quiet machine has yet to confirm it, and its effect beside busy neighbours is not known.

The queries' own profile is flat: the allocator has about 3% of the node's time, and no function of the project has 1%.

## Wrong guesses

- **That the kernel packs waking threads onto few CPUs.** Four threads that compute and nap waited for nothing on four CPUs, at either niceness.
- **That locks of the tables, the allocator or page faults idle the cores.** Such sleeps were under a twentieth of those on the budget's lock.
