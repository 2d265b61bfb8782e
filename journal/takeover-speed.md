# Opening a database under load

**Problem.** A crashed writer's range must acknowledge within 7 s. The lease and the map take up to 4 s, so opening has the 2.65 s
of the grant wait. The simulation met that, but it counts no CPU and no bytes. On separate machines opening took 5 to 20 s.

All figures are from one 32-core virtual machine with other work on it (a load average of 30 to 110), 4 threads a runtime, and a
store that answers in 20 to 200 ms over loopback. Wall times vary twofold between runs, mostly with the price of fresh memory,
which was between 2% and 60% of an opening's CPU. No link limit was applied.

## Where the time went

Killing one of three writers, each with 1/48 of Larkspur, reproduced it: opening took 5.2 s and the longest write 8.8 s.

| Cause | Change |
| --- | --- |
| Every step waited for the one before: manifest, claim, labels, recent samples, list, slots, seals | Tables load from the first sight of the manifest. Seals go out with the first reads. Recent samples are fetched beside the labels |
| Slots were read in a window sized by the largest, so one 8 MiB slot meant 8 at a time for all 600, and a slow reply held up the window | Each slot is a task, limited to 256 requests and 40 MiB in flight. 485 slots of 127 MiB arrive in 1.1 to 1.5 s |
| One task decompressed and applied all three signals, and fetched nothing meanwhile | A task for each signal. Decompressing, decoding and hashing are done apart, for several slots at once |
| Labels were decoded and hashed on the thread that registers them | Blocks are decoded in parallel, and the map and the families are filled by two tasks |
| 24M recent samples were always read, in case a sender's clock is ahead, after opening every file's index | Only as far back as the last flush shows the slower senders to have been, and from 16 files at most |
| Flushes counted records after LZ4, so all of 1.1M series' labels (50 MiB, counted) stayed in the log, and took 3.2 s to replay | The log's zstd is the only compression, and flushes count the plain size |

Wrong guess: that round trips were the whole story. With all fetching overlapped, that same database still took 3.9 s, and
4.5M series took 8.1 s. What is left is a registry that one thread must fill, and 0.8 to 1.3 GB of fresh memory.

## A head start instead of more tuning

The coordinator knows after 1.1 s that a writer is probably gone, about 2 s before its heir sees the grant. Reading needs no
lease: files and stored slots never change, and the claim's compare-and-swap shows whether the replay points have moved. So the
coordinator deals the map as if the writer were lost, and tells the heir. A planned successor catches up by the same code.

| Each writer has | Fault | Opening, from the grant | Longest write |
| --- | --- | --- | --- |
| 375k series, 1/48 of Larkspur | kill, version 0.1.0 | 5.2 s | 8.8 s |
| | kill | 0.5 s | 5.7 s |
| 1.1M series, 1/16, all new 10 s earlier | kill, version 0.1.0 | 5.0 s | 10.0 s |
| | kill, two runs | 0.5 and 4.7 s | 5.9 and 14.7 s |
| 1.1M series, 1/16 | pause, two runs | 4.0 and 6.5 s | senders wait on the paused gateway |
| | pause, two runs after the change below | 0.4 and 0.9 s | the same |
| 1.5M series, 1/12 | kill, version 0.1.0 | 8.9 s | 18.8 s |
| | kill | 1.9 s | 8.7 s, counting the cold start |
| | planned handoff | 0.5 s | 3.1 s |

The replay yielded after every slot, which by the scheduler's rules leaves the slot that it had just handed out to the same thread.
It now yields every 100 ms. How much of the last gain is due to that is not known: in those runs the threads waited for a core for
one to four times as long as they ran, and the slow runs were not measured so.

With no head start, as at a restart, 4.5M series open in 4.5 to 7 s, of which 3 to 5 s are the labels and recent samples.

In the simulation, with 3 s added to each read of a slot, the worst of 20 crashes takes 6.3 s with the head start and 7.7 s without.

A false alarm costs one reading. The coordinator raises none when more than two members are late, nor twice in 20 s for one, and a
node that is short of memory ignores it.

## Not done

- **Flushing sooner.** Half the threshold halves the replay, but by arithmetic adds 5% to a 12-writer cluster's PUTs, and more to compaction.
- **Taking lines and spans before metrics have replayed.** They finish first anyway, and it would record a log's end before its
  slots were known to be sound.
- **Dropping the header's round trip.** It is now pipelined, and skipped for small slots and wherever it would save nothing. Half as
  many requests in flight was tried, to save connection buffers, and failed the slow-log simulation at 8.5 s.
- **A head start when the coordinator dies.** Its heir is whoever wins the election, which nobody knows beforehand.
- **Keeping the last 8 flushed slots**, which would show any rollback of an owned manifest. They would stay in every idle database.
